package node

import (
	"errors"
	"slices"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

// storeVerification is the read of the write-ahead log and the engine's manifest for one run of package generation.
type storeVerification struct {
	hasEnded bool
	err      error
}

// handleVerification reads the log, the manifest and the identity, and then the checkpoints. Damage to any of the first three counts for every replica,
// because the node moves its whole store aside when it next reads that record or restarts.
func (n *Node) handleVerification(call rpc.Call, host *multiraft.Host, request *wire.VerifyShardsRequest) {
	if failure := n.checkProcessID(request.ProcessId); failure != nil {
		call.Fail(failure)
		return
	}
	reply := func(response *wire.VerifyShardsResponse) {
		call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Verification{Verification: response}})
	}
	switch verification := n.pollStoreVerification(request.RunId); {
	case !verification.hasEnded:
		reply(&wire.VerifyShardsResponse{PendingShards: slices.Clone(request.Shards)})
	case errors.Is(verification.err, wal.ErrCorrupt), errors.Is(verification.err, engine.ErrCorrupt):
		reply(&wire.VerifyShardsResponse{DamagedShards: slices.Clone(request.Shards)})
	case verification.err != nil:
		call.Fail(rpc.Errorf(wire.ErrorCode_CONFLICT, "verify the store: %v", verification.err))
	default:
		host.VerifyShards(request, func(response *wire.VerifyShardsResponse) { n.loop.Post(func() { reply(response) }) })
	}
}

// pollStoreVerification starts the verification at the first call with runID.
func (n *Node) pollStoreVerification(runID uint64) *storeVerification {
	if verification := n.participant.storeVerifications[runID]; verification != nil {
		return verification
	}
	if n.participant.storeVerifications == nil {
		n.participant.storeVerifications = map[uint64]*storeVerification{}
	}
	verification := new(storeVerification)
	n.participant.storeVerifications[runID] = verification
	var err error
	n.loop.Go(func() { err = errors.Join(n.config.Log.Verify(), n.config.Engine.VerifyManifest()) }, func() {
		if *verification = (storeVerification{hasEnded: true, err: err}); err != nil {
			n.config.Logger.Error("the verification of the store has failed", "error", err)
		}
	})
	return verification
}
