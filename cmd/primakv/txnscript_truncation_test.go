package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

func TestScriptWhoseWriterDiesBeforeBeginIsRefused(t *testing.T) {
	const script = "# transfer\n\nbegin\ncommit"
	for length := range len(script) {
		_, err := parseScript(script[:length], encodingText)
		require.Error(t, err, "%q", script[:length])
		require.Equal(t, exitUsage, getExitCode(err))
	}
	operations, err := parseScript(script, encodingText)
	require.NoError(t, err)
	require.Empty(t, operations)
}

// See journal/bug-txn-accepts-empty-input.md.
func TestTruncatedScriptWithoutBeginIsRefused(t *testing.T) {
	const prefix = "add a -100\n" // "add b 100\n" is missing.
	var violation error
	if _, err := parseScript(prefix, encodingText); err == nil {
		violation = fmt.Errorf("the truncated script %q is accepted", prefix)
	}
	knownbug.Expect(t, violation)
}
