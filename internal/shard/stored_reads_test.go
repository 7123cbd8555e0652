package shard

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

func (h *harness) applyVersion5() {
	entry, err := (&wire.ShardEntry{Commands: []*wire.ShardCommand{{ClusterVersion: clusterversion.Version5}}}).MarshalVT()
	require.NoError(h.t, err)
	h.leader.Apply(entry, false)
	h.follower.Apply(entry, false)
}

func TestLeaderThatStartsFromACheckpointKnowsTheRegisteredReads(t *testing.T) {
	h := newHarness(t)
	h.applyVersion5()
	h.registerRead(10, 1)
	h.registerRead(10, 2)
	h.registerRead(30, 1)

	h.electLeader()
	require.Nil(t, h.registerRead(10, 2).Error, "a repeated read")
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10, 2))
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(30))
	require.Zero(t, h.prewriteWithReads(10, 1, 2))
	require.Zero(t, h.prewriteWithReads(20))
	require.Zero(t, h.prewriteWithReads(30, 1))
}

func TestCheckpointKeepsTheFloorOfForgottenReads(t *testing.T) {
	h := newHarness(t)
	h.applyVersion5()
	h.registerRead(10, 1)
	h.registerRead(20, 1)
	h.follower.registeredReads.ExpireThrough(10)

	h.electLeader()
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10))
	require.Zero(t, h.prewriteWithReads(20, 1))
}

func TestNextLeaderCanCompleteACommitThatOmitsAToken(t *testing.T) {
	h := newHarness(t)
	h.applyVersion5()
	h.registerRead(10, 1)
	h.electLeader()
	var violation error
	if code := h.prewriteWithReads(10); code != wire.ErrorCode_READS_OMITTED {
		require.Equal(t, wire.ErrorCode_TXN_ABORTED, code)
		violation = errors.New("the leader aborts the commit, because it has only the hash of the omitted token")
	}
	knownbug.Expect(t, violation)
}
