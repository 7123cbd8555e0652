package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/term"
)

// writeJSON writes value as one line. It escapes every unprintable character, also those that JSON
// permits in a string, such as the C1 controls.
func writeJSON[Value any](output io.Writer, value Value) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	line := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if strconv.IsPrint(character) {
			line = utf8.AppendRune(line, character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			line = fmt.Appendf(line, `\u%04x`, codeUnit)
		}
	}
	_, err = output.Write(append(line, '\n'))
	return err
}

// writeResult writes one line: value as JSON if asJSON is set, and text otherwise.
func writeResult[Value any](output io.Writer, asJSON bool, value Value, text string) error {
	if asJSON {
		return writeJSON(output, value)
	}
	_, err := fmt.Fprintln(output, text)
	return err
}

// entryJSON is a key and optionally its value. A JSON string cannot hold arbitrary bytes, so text
// that is not UTF-8 goes into the field with the suffix _base64.
type entryJSON struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   string  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 string  `json:"value_base64,omitempty"`
}

func (e encoding) newKeyJSON(key []byte) entryJSON {
	var entry entryJSON
	entry.Key, entry.KeyBase64 = e.encodeJSONField(key)
	return entry
}

func (e encoding) newEntryJSON(key, value []byte) entryJSON {
	entry := e.newKeyJSON(key)
	entry.Value, entry.ValueBase64 = e.encodeJSONField(value)
	return entry
}

func (e encoding) encodeJSONField(data []byte) (text *string, fallback string) {
	if encoded := e.encode(data); utf8.ValidString(encoded) {
		return &encoded, ""
	}
	return nil, base64.StdEncoding.EncodeToString(data)
}

func isTerminal(output io.Writer) bool {
	standard, ok := output.(interruptibleFile)
	return ok && term.IsTerminal(int(standard.file.Fd()))
}
