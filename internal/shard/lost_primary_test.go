package shard

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// The shard has a recovery fence and no record, as after a forced election that discarded the primary's lock.
func TestCommitThatLostItsPrimaryLockIsAborted(t *testing.T) {
	h := newHarness(t)
	runLine := func(line string) string {
		command, arguments, err := datadriven.ParseLine(line)
		require.NoError(t, err)
		return h.runCommand(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
	require.Equal(t, "fence 0: ok", runLine("fence at=25 recovery"))
	var violation error
	if output := runLine("commit txn=10 at=11"); output != "commit 10: error TXN_ABORTED aborted" {
		require.Equal(t, "commit 10: error NOT_PREPARED", output)
		violation = fmt.Errorf("the response is %q, expected TXN_ABORTED", output)
	}
	knownbug.Expect(t, violation)
}
