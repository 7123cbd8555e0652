package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/backup"
)

func TestJSONTimestampsSurviveAFloatParser(t *testing.T) {
	for ts, expected := range map[primakv.Timestamp]string{257: "float64 257", 1<<53 + 1: "string 9007199254740993"} {
		var output strings.Builder
		require.NoError(t, writeOutcome(&output, true, primakv.TxnID{}, primakv.Outcome{State: primakv.Committed, CommitTS: ts}))
		flags := &transferFlags{connectionFlags: &connectionFlags{json: true}}
		require.NoError(t, flags.printSummary(&output, "wrote", "file", backup.Summary{SnapshotTS: ts}, 0))
		decoder := json.NewDecoder(strings.NewReader(output.String()))
		for _, field := range []string{"commit_ts", "snapshot_ts"} {
			var object map[string]any
			require.NoError(t, decoder.Decode(&object))
			require.Equal(t, expected, fmt.Sprintf("%T %[1]v", object[field]), field)
		}
	}
}
