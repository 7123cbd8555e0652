package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

type operationKind string

const (
	operationGet    operationKind = "get"
	operationPut    operationKind = "put"
	operationAdd    operationKind = "add"
	operationDelete operationKind = "delete"

	operationPutIf       operationKind = "put-if"
	operationPutIfAbsent operationKind = "put-if-absent"
	operationDeleteIf    operationKind = "delete-if"
)

var operationSyntax = map[operationKind]string{
	operationGet:    "get KEY",
	operationPut:    "put KEY VALUE",
	operationAdd:    "add KEY DELTA",
	operationDelete: "delete KEY",

	operationPutIf:       "put-if KEY EXPECTED VALUE",
	operationPutIfAbsent: "put-if-absent KEY VALUE",
	operationDeleteIf:    "delete-if KEY EXPECTED",
}

// operation is one step of a transaction.
type operation struct {
	kind     operationKind
	key      []byte
	value    []byte // For the puts.
	expected []byte // Not nil for operationPutIf and operationDeleteIf.
	delta    int64  // For operationAdd.
}

const fieldSeparators = " \t"

// parseScript parses the input of the txn command.
func parseScript(script string, encoding encoding) ([]operation, error) {
	if strings.HasPrefix(script, "\xff\xfe") || strings.HasPrefix(script, "\xfe\xff") {
		return nil, newUsageError("the input is UTF-16; convert it to UTF-8")
	}
	var operations []operation
	lineNumber := 0
	for line := range strings.Lines(script) {
		lineNumber++
		// Concatenated files have a byte order mark at the start of each.
		line = strings.Trim(strings.TrimPrefix(line, byteOrderMark), fieldSeparators+"\r\n")
		// In a file with CR line endings, all later lines would be part of the first value or comment.
		if strings.Contains(line, "\r") {
			return nil, newUsageError(`line %d: unexpected carriage return; end lines with LF or CRLF, `+
				`and write \r in a quoted string; nothing was changed`, lineNumber)
		}
		if line == "" || line[0] == '#' {
			continue
		}
		parsed, err := parseOperation(line, encoding)
		if err != nil {
			return nil, newUsageError("line %d: %w; nothing was changed", lineNumber, err)
		}
		operations = append(operations, parsed)
	}
	return operations, nil
}

func parseOperation(line string, encoding encoding) (operation, error) {
	verb, arguments := cutWord(line)
	parsed := operation{kind: operationKind(strings.ToLower(verb))}
	syntax, known := operationSyntax[parsed.kind]
	if !known {
		return operation{}, fmt.Errorf("unknown operation %.40q; expected get, put, add, delete, put-if, put-if-absent or delete-if", verb)
	}
	keyText, operand, err := cutField(arguments)
	if err != nil {
		return operation{}, err
	}
	takesExpected := parsed.kind == operationPutIf || parsed.kind == operationDeleteIf
	if takesExpected && operand != "" {
		if parsed.expected, operand, err = cutExpectedValue(operand, encoding); err != nil {
			return operation{}, err
		}
	}
	takesOperand := parsed.kind != operationGet && parsed.kind != operationDelete && parsed.kind != operationDeleteIf
	if arguments == "" || takesExpected != (parsed.expected != nil) || takesOperand != (operand != "") {
		return operation{}, fmt.Errorf("expected %q, found %.60q", syntax, line)
	}
	if parsed.key, err = decodeKey(encoding, keyText); err != nil {
		return operation{}, err
	}
	switch parsed.kind {
	case operationPut, operationPutIf, operationPutIfAbsent:
		parsed.value, err = parseValue(operand, encoding)
	case operationAdd:
		if parsed.delta, err = strconv.ParseInt(operand, 10, 64); err != nil {
			err = fmt.Errorf("delta %.40q is not a 64-bit decimal integer", operand)
		}
	}
	return parsed, err
}

// cutExpectedValue decodes the first field of text. An empty value is not nil, which would mean absent.
func cutExpectedValue(text string, encoding encoding) (expected []byte, rest string, err error) {
	field, rest, err := cutField(text)
	if err != nil {
		return nil, "", err
	}
	expected, err = decodeValue(encoding, field)
	return append([]byte{}, expected...), rest, err
}

// parseValue parses the rest of a put line: one quoted string, or literal text that may have spaces.
func parseValue(text string, encoding encoding) ([]byte, error) {
	if text[0] != '"' {
		return decodeValue(encoding, text)
	}
	unquoted, rest, err := cutField(text)
	if err != nil {
		return nil, err
	}
	if rest != "" {
		return nil, fmt.Errorf("unexpected %.40q after the quoted value", rest)
	}
	return decodeValue(encoding, unquoted)
}

// cutWord splits text at its first run of separators.
func cutWord(text string) (word, rest string) {
	end := strings.IndexAny(text, fieldSeparators)
	if end < 0 {
		return text, ""
	}
	return text[:end], strings.TrimLeft(text[end:], fieldSeparators)
}

// cutField is cutWord, except that it reads a leading double-quoted string as one field.
func cutField(text string) (field, rest string, err error) {
	if !strings.HasPrefix(text, `"`) {
		field, rest = cutWord(text)
		return field, rest, nil
	}
	quoted, err := strconv.QuotedPrefix(text)
	if err != nil {
		return "", "", fmt.Errorf("%.40q has no closing quote or an invalid escape sequence", text)
	}
	// strconv.Unquote would replace the invalid bytes with U+FFFD.
	if !utf8.ValidString(quoted) {
		return "", "", errors.New(`a quoted string must be UTF-8; write other bytes as \xNN`)
	}
	adjacent, rest := cutWord(text[len(quoted):])
	if adjacent != "" {
		return "", "", fmt.Errorf("unexpected %.40q after a closing quote", adjacent)
	}
	field, err = strconv.Unquote(quoted)
	return field, rest, err
}
