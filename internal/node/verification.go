package node

import (
	"errors"
	"slices"

	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

// logVerification is the read of the write-ahead log for one run of package generation.
type logVerification struct {
	hasEnded bool
	err      error
}

// handleVerification reads the log, and then the checkpoints. Damage anywhere in the log counts for every replica,
// because the node moves its whole store aside when it next reads that record or restarts.
func (n *Node) handleVerification(call rpc.Call, host *multiraft.Host, request *wire.VerifyShardsRequest) {
	reply := func(response *wire.VerifyShardsResponse) {
		call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Verification{Verification: response}})
	}
	switch verification := n.pollLogVerification(request.RunId); {
	case !verification.hasEnded:
		reply(&wire.VerifyShardsResponse{PendingShards: slices.Clone(request.Shards)})
	case errors.Is(verification.err, wal.ErrCorrupt):
		reply(&wire.VerifyShardsResponse{DamagedShards: slices.Clone(request.Shards)})
	case verification.err != nil:
		call.Fail(rpc.Errorf(wire.ErrorCode_CONFLICT, "verify the write-ahead log: %v", verification.err))
	default:
		host.VerifyShards(request, func(response *wire.VerifyShardsResponse) { n.loop.Post(func() { reply(response) }) })
	}
}

// pollLogVerification starts the verification at the first call with runID.
func (n *Node) pollLogVerification(runID uint64) *logVerification {
	if verification := n.participant.logVerifications[runID]; verification != nil {
		return verification
	}
	if n.participant.logVerifications == nil {
		n.participant.logVerifications = map[uint64]*logVerification{}
	}
	verification := new(logVerification)
	n.participant.logVerifications[runID] = verification
	var err error
	n.loop.Go(func() { err = n.config.Log.Verify() }, func() {
		if *verification = (logVerification{hasEnded: true, err: err}); err != nil {
			n.config.Logger.Error("the verification of the write-ahead log has failed", "error", err)
		}
	})
	return verification
}
