package node

import (
	"cmp"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard"
	"github.com/primakv/primakv/internal/wire"
)

// delegateWorker serves the lightly loaded clients of all shards that the node leads. One per node,
// instead of one per loop, makes the largest batches.
type delegateWorker struct {
	worker
	delegate *coordinator.Delegate // Nil until the first call.
	backlog  resultBacklog
}

// addDelegateWorker requires the workers of the loops. The delegate has a router of its own, because
// it acts for applications and so must not ignore a restore.
func (n *Node) addDelegateWorker() {
	w := &n.delegateWorker
	w.loop = n.config.Loops[len(n.config.Loops)-1]
	sender := &loopbackSender{Sender: n.config.Sender, node: n, loop: w.loop}
	w.router = router.New(router.Config{Loop: w.loop, Sender: sender, IDPrefix: uint8(len(n.workers)), UsesRelays: true})
	n.workers = append(n.workers, &w.worker)
}

func (w *delegateWorker) receiveResponses(address string, responses []*wire.Response) {
	size := w.backlog.admitResponses(responses)
	w.loop.Dispatch(func() {
		w.router.HandleResponses(address, responses)
		w.backlog.releaseSize(size)
	})
}

// HandleCall implements multiraft.StateMachine.
func (s *hostedShard) HandleCall(call rpc.Call) {
	if call.Request.GetForward() == nil {
		s.Shard.HandleCall(call)
		return
	}
	w := &s.node.delegateWorker
	w.loop.Dispatch(func() {
		if w.delegate == nil {
			clusterMap := s.node.ClusterMap()
			w.delegate = coordinator.NewDelegate(coordinator.Config{
				Loop: w.loop, Router: w.router, ShardCount: len(clusterMap.Groups) - 1, ClusterTag: coordinator.NewClusterTag(clusterMap.ClusterId),
			}, cmp.Or(s.node.config.ShardMemoryLimit, shard.DefaultMemoryLimit))
		}
		w.delegate.HandleCall(call)
	})
}
