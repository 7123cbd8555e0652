package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/internal/wire"
)

func TestHeldAcknowledgementDoesNotRetainItsAppend(t *testing.T) {
	c := startCluster(t, 1, Timing{EntryCacheBytes: 1}, 3, threeNodes)
	follower := c.getReplica(3, 0)
	follower.machine.wrapped.(*listMachine).isBlocked = true
	c.write(0, 50)
	later := proto.CloneOf(follower.heldAcknowledgement)
	received := &wire.RaftMessage{From: later.GetTo()}
	later.To, later.Index = decodeMessage(received).From, new(later.GetIndex()+1) // As Raft does.
	follower.acknowledgeAppend(later)
	require.Equal(t, received.From, follower.heldAcknowledgement.GetTo())
	require.NotSame(t, &received.From, follower.heldAcknowledgement.To)
}
