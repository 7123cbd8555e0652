package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/test/knownbug"
)

func TestOnlyReplicaAcceptsWritesAfterSkippedCommand(t *testing.T) {
	h, _ := startLeaderWithUnreadableLockValue(t)
	var violation error
	if output := fmt.Sprint(h.sendPut(30, 1)); !strings.Contains(output, "prepared") {
		violation = fmt.Errorf("a prewrite of an undamaged key got %s", output)
	}
	knownbug.Expect(t, violation)
}

func TestOnlyReplicaOpensWithDamagedHeader(t *testing.T) {
	h, storage := newHarness(t), engine.NewMemory()
	s := h.openShard(storage.Space(1))
	applyCommand(t, s, &wire.ShardCommand{Prewrite: newPutPrewrite(10, 1), OnePhaseCommitTs: 11})
	require.Zero(t, s.Report().LockCount)
	beginCheckpoint(s)()
	storage.CorruptRange(1, []byte("m"), []byte("n"))
	knownbug.Expect(t, engine.CatchDamage(func() { h.openShard(storage.Space(1)) }))
}
