package generation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The plan knows only the damage that something has read, and no peer can repair a shard's only readable copy. A run therefore reports
// success only after each such copy has been read whole. That follows the last change of the cluster, so it decides only the
// result, and keeps no shard closed. See journal/bug-failed-copy-blocks-recover.md.

// verification is the last step of a run.
type verification struct {
	pendingNodeCount int
	// unverifiedShards have one readable copy, for which no node has reported a result.
	unverifiedShards []keyspace.GroupID
	damagedShards    []keyspace.GroupID
	firstErr         error
}

// listSingleCopyShards returns the shards that have exactly one readable copy.
func (p *Plan) listSingleCopyShards() (shards []keyspace.GroupID) {
	for _, group := range p.Groups[1:] {
		if len(group.ReadableNodeIDs) == 1 {
			shards = append(shards, group.Restart.Group)
		}
	}
	return shards
}

func (r *Run) verifyOnlyCopies() {
	if r.takeoverCount > 0 { // No operator receives the result.
		r.finish(nil)
		return
	}
	r.verification = &verification{unverifiedShards: r.plan.listSingleCopyShards()}
	shardsByNodeID := map[uint32][]keyspace.GroupID{}
	for _, shard := range r.verification.unverifiedShards {
		nodeID := r.plan.Groups[shard].ReadableNodeIDs[0]
		shardsByNodeID[nodeID] = append(shardsByNodeID[nodeID], shard)
	}
	nodes := slices.DeleteFunc(slices.Clone(r.survivors), func(node *wire.Node) bool {
		return len(shardsByNodeID[node.Id]) == 0 || r.inspections[node.Id].Report.GetVersion().GetLatest() < clusterversion.Version5
	})
	if r.verification.pendingNodeCount = len(nodes); len(nodes) == 0 {
		r.finishVerification(nil)
	}
	for _, node := range nodes {
		r.pollVerification(node, shardsByNodeID[node.Id], r.config.Loop.Now()+updateTimeout)
	}
}

// pollVerification asks node until it has no pending shard. Each answer postpones deadline.
func (r *Run) pollVerification(node *wire.Node, shards []keyspace.GroupID, deadline time.Duration) {
	request := &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Verify{Verify: &wire.VerifyShardsRequest{RunId: r.promise.RunId, Shards: shards}}}
	r.config.Router.CallNode(node.Address, wrapRecoveryRequest(request), inspectionTimeout, func(response *wire.Response) {
		if r.done == nil {
			return
		}
		v, progress, now := r.verification, response.GetAdmin().GetVerification(), r.config.Loop.Now()
		v.damagedShards = mergeShards(v.damagedShards, progress.GetDamagedShards())
		v.unverifiedShards = subtractShards(v.unverifiedShards, slices.Concat(progress.GetIntactShards(), progress.GetDamagedShards()))
		switch {
		case len(progress.GetPendingShards()) > 0:
			r.config.Loop.After(retryDelay, func() { r.pollVerification(node, progress.PendingShards, now+updateTimeout) })
			return
		case response.Error.GetCode() == wire.ErrorCode_UNAVAILABLE && now < deadline:
			r.config.Loop.After(retryDelay, func() { r.pollVerification(node, shards, deadline) })
			return
		case response.Error != nil:
			v.firstErr = cmp.Or(v.firstErr, fmt.Errorf("node %d at %s: %s", node.Id, node.Address, response.Error.Message))
		}
		if v.pendingNodeCount--; v.pendingNodeCount == 0 {
			r.finishVerification(v.firstErr)
		}
	})
}

// finishVerification ends the run. cause is nil unless a verification is interrupted.
func (r *Run) finishVerification(cause error) {
	v := r.verification
	r.result.UnverifiedShards = v.unverifiedShards
	if cause == nil && len(v.damagedShards) == 0 {
		r.finish(nil)
		return
	}
	r.finish(&VerificationError{DamagedShards: v.damagedShards, UnverifiedShards: v.unverifiedShards, Cause: cause})
}
