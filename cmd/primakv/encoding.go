package main

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// encoding is the representation of keys and values in arguments, input and output. It implements
// pflag.Value.
type encoding string

const (
	encodingText   encoding = "text"
	encodingHex    encoding = "hex"
	encodingBase64 encoding = "base64"
)

const byteOrderMark = "\ufeff"

func addEncodingFlag(command *cobra.Command) *encoding {
	selected := encodingText
	command.Flags().Var(&selected, "encoding", "encoding of keys and values in input and output: text, hex or base64")
	choices := []string{string(encodingText), string(encodingHex), string(encodingBase64)}
	cobra.CheckErr(command.RegisterFlagCompletionFunc("encoding", cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
	return &selected
}

func (e encoding) String() string { return string(e) }

func (encoding) Type() string { return "name" }

func (e *encoding) Set(name string) error {
	switch selected := encoding(name); selected {
	case encodingText, encodingHex, encodingBase64:
		*e = selected
		return nil
	default:
		return fmt.Errorf("expected %s, %s or %s", encodingText, encodingHex, encodingBase64)
	}
}

// decode returns the bytes that text stands for. name says in an error what text is.
func (e encoding) decode(name, text string) (data []byte, err error) {
	switch e {
	case encodingHex:
		data, err = hex.DecodeString(removeLayout(text))
	case encodingBase64:
		data, err = base64.StdEncoding.DecodeString(removeLayout(text))
	default:
		data = []byte(text)
	}
	if err != nil {
		return nil, newUsageError("%s %.40q is not valid %s: %w", name, text, e, err)
	}
	return data, nil
}

var lineBreakRemover = strings.NewReplacer("\r", "", "\n", "")

// removeLayout returns hex or base64 text without a byte order mark, line breaks and surrounding
// white space.
func removeLayout(text string) string {
	return lineBreakRemover.Replace(strings.TrimSpace(strings.TrimPrefix(text, byteOrderMark)))
}

// encode is the inverse of decode. The result of encodingText can contain any byte.
func (e encoding) encode(data []byte) string {
	switch e {
	case encodingHex:
		return hex.EncodeToString(data)
	case encodingBase64:
		return base64.StdEncoding.EncodeToString(data)
	default:
		return string(data)
	}
}

// format returns data as one printable field of a line. Data that is empty, is not printable or
// could be mistaken for a quoted string is quoted, in the syntax that txn reads.
func (e encoding) format(data []byte) string {
	text := e.encode(data)
	if text == "" || text[0] == '"' || strings.TrimSpace(text) != text || !isPrintable(text) {
		return strconv.Quote(text)
	}
	return text
}

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) })
}

// escapeControlCharacters makes a message safe for a terminal or a log. It keeps line feeds.
func escapeControlCharacters(message string) string {
	var escaped strings.Builder
	for message != "" {
		_, size := utf8.DecodeRuneInString(message)
		character := message[:size]
		if character != "\n" && !isPrintable(character) {
			character = strings.Trim(strconv.Quote(character), `"`)
		}
		escaped.WriteString(character)
		message = message[size:]
	}
	return escaped.String()
}
