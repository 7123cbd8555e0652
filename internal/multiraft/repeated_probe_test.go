package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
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

// holdMessages sets a filter that appends the matching messages to held instead of delivering them.
func (c *testCluster) holdMessages(held *[]*wire.RaftMessage, matches func(*wire.RaftMessage) bool) {
	c.filter = func(message *wire.RaftMessage) bool {
		isHeld := matches(message)
		if isHeld {
			*held = append(*held, message)
		}
		return !isHeld
	}
}

func isAppendForNode3(message *wire.RaftMessage) bool {
	return keyspace.GetNodeID(message.To) == 3 && len(message.Entries) > 0
}

func TestResponsesOfAResumedFollowerCauseOneCopyOfTheEntries(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	var responses, appends []*wire.RaftMessage
	c.holdMessages(&responses, func(message *wire.RaftMessage) bool {
		return keyspace.GetNodeID(message.From) == 3 && message.Probe == nil
	})
	c.write(0, 2)
	c.getNode(1).process.host.HandleDisconnect("3")
	c.Advance(2 * time.Second)
	isAcknowledgement := func(message *wire.RaftMessage) bool { return message.Type == wire.RaftMessageType_RAFT_APPEND_RESPONSE }
	acknowledgement := responses[slices.IndexFunc(responses, isAcknowledgement)]
	c.holdMessages(&appends, isAppendForNode3)
	c.getNode(1).process.host.HandleFrame(&wire.Frame{RaftMessages: append(slices.DeleteFunc(responses, isAcknowledgement), acknowledgement)}, nil)
	c.Advance(time.Microsecond)
	require.Len(t, appends, 2, "one probe, and the entry after the acknowledged one")
}

func TestFollowerAcceptsAnAppendThatStartsBelowItsCommitIndex(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	var appends []*wire.RaftMessage
	c.recordMessages(wire.RaftMessageType_RAFT_APPEND, &appends)
	c.write(0, 1)
	c.waitUntilConverged()
	overlapping, follower := appends[slices.IndexFunc(appends, isAppendForNode3)].CloneVT(), c.getReplica(3, 0)
	appends = nil
	c.holdMessages(&appends, isAppendForNode3)
	c.write(0, 1)
	overlapping.Entries = append(overlapping.Entries, appends[0].Entries...)
	c.getNode(3).process.host.HandleFrame(&wire.Frame{RaftMessages: []*wire.RaftMessage{overlapping}}, nil)
	c.Advance(time.Microsecond)
	require.Equal(t, c.getReplica(1, 0).store.lastIndex(), follower.store.lastIndex())
}
