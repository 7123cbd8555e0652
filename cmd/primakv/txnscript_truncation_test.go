package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireRefusedPrefixes checks that every proper prefix of script is a usage error.
func requireRefusedPrefixes(t *testing.T, script string) {
	for length := range len(script) {
		_, err := parseScript(script[:length], encodingText)
		require.Error(t, err, "%q", script[:length])
		require.Equal(t, exitUsage, getExitCode(err))
	}
}

func TestScriptWhoseWriterDiesBeforeBeginIsRefused(t *testing.T) {
	const script = "# transfer\n\nbegin\ncommit"
	requireRefusedPrefixes(t, script)
	operations, err := parseScript(script, encodingText)
	require.NoError(t, err)
	require.Empty(t, operations)
}

// See journal/bug-txn-accepts-empty-input.md.
func TestTruncatedScriptWithoutBeginIsRefused(t *testing.T) {
	requireRefusedPrefixes(t, "add a -100\n# commit\nput log commit\nadd b 100\ncommit")
	_, err := parseScript("add a -100\n", encodingText)
	require.ErrorContains(t, err, `add the line "commit"`)
}

func TestScriptParsesWithAnyLineEndingAndByteOrderMark(t *testing.T) {
	expected := []operation{{kind: operationPut, key: []byte("a"), value: []byte("1")}}
	for _, script := range []string{"put a 1\ncommit", "begin\nput a 1\ncommit"} {
		for _, prefix := range []string{"", byteOrderMark} {
			for _, lineEnding := range []string{"\n", "\r\n"} {
				for _, suffix := range []string{"", lineEnding} {
					variant := prefix + strings.ReplaceAll(script, "\n", lineEnding) + suffix
					operations, err := parseScript(variant, encodingText)
					require.NoError(t, err, "%q", variant)
					require.Equal(t, expected, operations, "%q", variant)
				}
			}
		}
	}
}
