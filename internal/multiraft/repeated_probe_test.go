package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

func TestProbeSendsItsEntriesOnlyOnce(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	entryCount := 0
	c.filter = func(message *wire.RaftMessage) bool { // Heartbeats arrive, but no append does.
		if keyspace.GetNodeID(message.To) != 3 || message.Type != wire.RaftMessageType_RAFT_APPEND {
			return true
		}
		entryCount += len(message.Entries)
		return false
	}
	c.getNode(1).process.host.HandleDisconnect("3")
	c.Advance(time.Millisecond)
	c.write(0, 1)
	c.Advance(2 * time.Second)
	require.LessOrEqual(t, entryCount, 1)
	c.filter = nil
	c.waitUntilConverged()
}
