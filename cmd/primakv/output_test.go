package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEscapeControlCharacters(t *testing.T) {
	require.Equal(t, "é \"q\"\n"+`\x1b[2J\r\u009b\xff\u202e`, escapeControlCharacters("é \"q\"\n\x1b[2J\r\u009b\xff\u202e"))
}

func TestWriteJSONIsPrintableAndLossless(t *testing.T) {
	const value = "\x1b\x7f\u009b\U000e0001é"
	var output strings.Builder
	require.NoError(t, writeJSON(&output, encodingText.newEntryJSON([]byte("\xff"), []byte(value))))
	require.True(t, isPrintable(strings.TrimSuffix(output.String(), "\n")), "%q", output.String())

	var decoded map[string]string
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	require.Equal(t, map[string]string{"key_base64": "/w==", "value": value}, decoded)
}
