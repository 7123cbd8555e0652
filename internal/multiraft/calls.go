package multiraft

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

const (
	// maxPrefetchCount is the number of requests whose data fits the processor's first-level cache.
	maxPrefetchCount = 32
	// maxCallsPerBatch keeps a batch to a few milliseconds. Raft messages, syncs and timers run between
	// batches, so an overloaded leader keeps its term and finishes what it has started. See
	// journal/overload.md.
	maxCallsPerBatch = 512
	// maxQueuedCalls is about a second of work. Further calls get UNAVAILABLE, so their routers hold
	// them until a ping is answered.
	maxQueuedCalls = 32 << 10
)

// callRun is some consecutive requests of one sender to one group.
type callRun struct {
	requests  []*wire.Request
	responder rpc.Responder
}

// callQueue holds the calls that exceed a batch's allowance, in order of arrival.
type callQueue struct {
	received    []*wire.Request // The scratch space of receiveRequests.
	runs        []callRun
	queuedCount int // The requests in runs.
	servedCount int // In the current batch. Invariant: endCallBatch is deferred if it is positive.
}

// receiveRequests groups those of requests that the worker owns into runs.
func (w *worker) receiveRequests(requests []*wire.Request, responder rpc.Responder) {
	q := &w.callQueue
	for _, request := range requests {
		if w.owns(request.Group) {
			q.received = append(q.received, request)
		}
	}
	slices.SortStableFunc(q.received, func(a, b *wire.Request) int { return cmp.Compare(a.Group, b.Group) })
	for rest := q.received; len(rest) > 0; {
		count := 1
		for count < min(len(rest), maxPrefetchCount) && rest[count].Group == rest[0].Group {
			count++
		}
		w.receiveCalls(callRun{rest[:count], responder})
		rest = rest[count:]
	}
	clear(q.received)
	q.received = q.received[:0]
}

// receiveCalls does not retain run.requests.
func (w *worker) receiveCalls(run callRun) {
	q := &w.callQueue
	switch w.serveQueuedCalls(); {
	case q.servedCount < maxCallsPerBatch:
		w.serveCalls(run)
	case q.queuedCount < maxQueuedCalls:
		q.runs, q.queuedCount = append(q.runs, callRun{slices.Clone(run.requests), run.responder}), q.queuedCount+len(run.requests)
	default:
		w.refuseCalls(run)
	}
}

func (w *worker) refuseCalls(run callRun) {
	if r := w.replicasByGroup[run.requests[0].Group]; r != nil {
		r.refusedCallCount += uint64(len(run.requests))
	}
	failure := rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "node %d has a backlog of %d requests", w.config.NodeID, w.callQueue.queuedCount)
	for _, request := range run.requests {
		rpc.Call{Request: request, Responder: run.responder}.Fail(failure)
	}
}

func (w *worker) serveQueuedCalls() {
	for q := &w.callQueue; len(q.runs) > 0 && q.servedCount < maxCallsPerBatch; {
		run := q.runs[0]
		q.runs[0], q.runs, q.queuedCount = callRun{}, q.runs[1:], q.queuedCount-len(run.requests)
		w.serveCalls(run)
	}
}

func (w *worker) endCallBatch() {
	if w.callQueue.servedCount = 0; len(w.callQueue.runs) > 0 {
		w.loop.Post(w.serveQueuedCalls)
	}
}

func (w *worker) serveCalls(run callRun) {
	if w.callQueue.servedCount == 0 {
		w.loop.Defer(w.endCallBatch)
	}
	w.callQueue.servedCount += len(run.requests)
	if r := w.replicasByGroup[run.requests[0].Group]; len(run.requests) > 1 && r != nil && r.isServing() {
		r.machine.Prefetch(run.requests)
	}
	for _, request := range run.requests {
		w.routeCall(rpc.Call{Request: request, Responder: run.responder})
	}
}

func (w *worker) routeCall(call rpc.Call) {
	group := call.Request.Group
	r := w.replicasByGroup[group]
	switch {
	case r != nil && call.Request.GetGetTerm() != nil:
		r.reportTerm(call)
	case r != nil && r.isServing():
		r.machine.HandleCall(call)
	case r != nil:
		w.redirect(call, keyspace.GetNodeID(r.leaderID))
	case w.topology.hasGroup(group):
		w.redirect(call, w.topology.guessLeader(group))
	default:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "group %d does not exist: the cluster has %d groups", group, len(w.topology.groups)))
	}
}

func (w *worker) redirect(call rpc.Call, leaderNodeID uint32) {
	failure := rpc.Errorf(wire.ErrorCode_NOT_LEADER, "node %d does not lead group %d", w.config.NodeID, call.Request.Group)
	if leaderNodeID != w.config.NodeID {
		failure.LeaderAddress = w.topology.addresses[leaderNodeID]
	}
	call.Fail(failure)
}
