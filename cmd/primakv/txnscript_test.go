package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestParseScript(t *testing.T) {
	script := "\ufeffget a\r\n\r\n  # comment\n\tPUT  b two  words\nadd c  -5 \n" +
		`put "d \x00\xff" ""` + "\n" + `put e {"json": "a\nb"}` + "\ndelete \"\\\"\"\ncommit"
	operations, err := parseScript(script, encodingText)
	require.NoError(t, err)
	require.Equal(t, []operation{
		{kind: operationGet, key: []byte("a")},
		{kind: operationPut, key: []byte("b"), value: []byte("two  words")},
		{kind: operationAdd, key: []byte("c"), delta: -5},
		{kind: operationPut, key: []byte("d \x00\xff"), value: []byte{}},
		{kind: operationPut, key: []byte("e"), value: []byte(`{"json": "a\nb"}`)},
		{kind: operationDelete, key: []byte(`"`)},
	}, operations)
}

func TestParseScriptWithConditions(t *testing.T) {
	operations, err := parseScript("put-if a \"old one\" new one\nput-if-absent b 1\ndelete-if c \"\"\ncommit", encodingText)
	require.NoError(t, err)
	require.Equal(t, []operation{
		{kind: operationPutIf, key: []byte("a"), expected: []byte("old one"), value: []byte("new one")},
		{kind: operationPutIfAbsent, key: []byte("b"), value: []byte("1")},
		{kind: operationDeleteIf, key: []byte("c"), expected: []byte{}},
	}, operations)
}

func TestParseScriptRefusesInvalidLines(t *testing.T) {
	for line, expected := range map[string]string{
		"put a b ":                            "spaces or tabs around it",
		"put a b\t42\t\r":                     "spaces or tabs around it",
		"put a  b":                            "spaces or tabs around it",
		"put-if a b \tc":                      "spaces or tabs around it",
		"set a b":                             `unknown operation "set"`,
		"get":                                 `expected "get KEY"`,
		`get ""`:                              "key is empty",
		"get a b":                             `expected "get KEY"`,
		"put a":                               `expected "put KEY VALUE"`,
		"put-if a b":                          `expected "put-if KEY EXPECTED VALUE"`,
		"delete-if a":                         `expected "delete-if KEY EXPECTED"`,
		"delete-if a b c":                     `expected "delete-if KEY EXPECTED"`,
		"add a 1.5":                           "not a 64-bit decimal integer",
		"add a 9223372036854775808":           "not a 64-bit decimal integer",
		"put a 1\rput b 2\r":                  "unexpected carriage return",
		"# comment\rput b 2\r":                "unexpected carriage return",
		`put "a b`:                            "no closing quote",
		`put a "\q"`:                          "invalid escape sequence",
		`put "a"b c`:                          "after a closing quote",
		`put a "b" c`:                         "after the quoted value",
		"put a \"\xff\"":                      "must be UTF-8",
		"get " + strings.Repeat("k", 8<<10+1): "key is too large",
	} {
		_, err := parseScript("put valid line\n\n"+line+"\n", encodingText)
		require.ErrorContains(t, err, "line 3: ")
		require.ErrorContains(t, err, expected)
		require.Equal(t, exitUsage, getExitCode(err))
	}
}

func TestFormattedDataIsPrintableAndParsesBack(t *testing.T) {
	generateData := rapid.OneOf(rapid.String(), rapid.StringMatching(`[ "\\a#\t\n]*`),
		rapid.Map(rapid.SliceOf(rapid.Byte()), func(data []byte) string { return string(data) }))
	rapid.Check(t, func(t *rapid.T) {
		encoding := rapid.SampledFrom([]encoding{encodingText, encodingHex, encodingBase64}).Draw(t, "encoding")
		value := generateData.Draw(t, "value")
		formatted := encoding.format([]byte(value))
		require.True(t, isPrintable(formatted), "%q", formatted)

		operations, err := parseScript("put "+encoding.format([]byte("key"))+" "+formatted+"\ncommit", encoding)
		require.NoError(t, err)
		require.Equal(t, value, string(operations[0].value))
	})
}

func TestWhiteSpaceThatCannotBePartOfAValueIsIgnored(t *testing.T) {
	for script, encoding := range map[string]encoding{"put a  \"b\" \t\r\n": encodingText, "put a\tb\r\n": encodingText, "put 61  62 \n": encodingHex} {
		operations, err := parseScript(script+"commit", encoding)
		require.NoError(t, err)
		require.Equal(t, []operation{{kind: operationPut, key: []byte("a"), value: []byte("b")}}, operations)
	}
}

func TestScriptThatStartsWithBeginNeedsCommit(t *testing.T) {
	const start, script = "# transfer\r\nBEGIN", "# transfer\r\nBEGIN \r\nadd a -100\r\nadd b 100\r\ncommit"
	operations, err := parseScript(script+"\r\n\r\n# end\r\n", encodingText)
	require.NoError(t, err)
	require.Len(t, operations, 2)
	for length := len(start); length < len(script); length++ {
		_, err := parseScript(script[:length], encodingText)
		require.Error(t, err, "%q", script[:length])
		require.Equal(t, exitUsage, getExitCode(err))
	}
	for script, expected := range map[string]string{
		"begin\nput a 1\n":         "the input ends without commit",
		"put a 1\nbegin\ncommit":   "line 2: begin must be the first",
		"begin\nbegin\ncommit":     "line 2: begin must be the first",
		"commit\ncommit":           `line 2: unexpected "commit" after commit`,
		"begin\ncommit\nput a 1\n": `line 3: unexpected "put a 1" after commit`,
	} {
		_, err := parseScript(script, encodingText)
		require.ErrorContains(t, err, expected)
	}
}
