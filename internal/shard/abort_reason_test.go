package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestAbortReasonSurvivesLeaderChange(t *testing.T) {
	h := newHarness(t)
	first := &wire.AbortReason{Digest: 7, Key: []byte(remoteTag), IsAdd: true}
	for _, reason := range []*wire.AbortReason{first, {Digest: 8, Key: []byte(localTag)}} {
		abort := &wire.AbortRequest{StartTs: 10, Primary: []byte(localTag), Reason: reason}
		h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: &wire.Request_Abort{Abort: abort}}})
		h.replicate()
		h.changeLeader()
		require.Equal(t, first.String(), h.leader.state.GetRecord(10).AbortReason.String())
	}
}
