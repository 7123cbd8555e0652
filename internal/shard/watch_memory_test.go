package shard

import (
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

func TestEndedWaitForDelayedEntryRetainsNoRange(t *testing.T) {
	h := newHarness(t)
	datadriven.RunTestFromString(t, `
prewrite txn=10 put=(dzzzzzzzz:job) one-phase
----
prewrite 10: committed at=11

watch txn=1 sequence=1 add=(1) prefix=d now=00000000
----
`, h.runCommand)
	watched := weak.Make(h.leader.leader.watches.sessions[1].watches[1].watched)
	datadriven.RunTestFromString(t, `
watch txn=1 sequence=2 remove=(1)
----
watch 1: ok
`, h.runCommand)
	runtime.GC()
	require.Nil(t, watched.Value())
	runtime.KeepAlive(h)
}
