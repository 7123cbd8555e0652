package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// The snapshots wait, as those of large shards do. See journal/audit-of-known-bugs.md.
func TestSomeNodeStaysReadyDuringADrain(t *testing.T) {
	c := startCluster(t, 4, 16, Config{})
	c.dropsRaftMessage = func(message *wire.RaftMessage) bool { return message.Chunk != nil }
	c.drainNode(4)
	c.scheduler.Advance(5 * time.Second)
	require.True(t, c.tryWriteValue("value"))
	var violation error
	if !c.getNode(1).GetStatus().IsReady && !c.getNode(2).GetStatus().IsReady && !c.getNode(3).GetStatus().IsReady {
		violation = errors.New("no remaining node is ready, although the cluster commits")
	}
	knownbug.Expect(t, violation)

	c.dropsRaftMessage = nil
	c.removeNode(4)
}
