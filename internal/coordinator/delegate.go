package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/rpc"
)

const (
	// maxDelegateMemory bounds the commits in progress, in bytes. Each counts as its request's size plus
	// participantOverhead per participant.
	maxDelegateMemory   = 64 << 20
	participantOverhead = 1 << 10
	// progressInterval separates the checks of the commits in progress. Two of them are below the time
	// after which a router repeats a request.
	progressInterval = rpc.MaxWait / 2
)

// Delegate runs on a node. It obtains timestamps and runs commits for lightly loaded clients, so that
// their requests share frames. It is confined to the loop of its Config.
type Delegate struct {
	coordinator      *Coordinator
	calls            list[delegatedCall]
	memorySize       int
	isCheckScheduled bool
}

// delegatedCall is a commit whose client awaits a response.
type delegatedCall struct {
	rpc.Call
	commit      commit
	txn         Txn
	node        listNode[delegatedCall]
	isAnswered  bool
	needsReport bool // A check has found it in progress.
}

// NewDelegate returns a delegate. config.LoadShare must be nil.
func NewDelegate(config Config) *Delegate { return &Delegate{coordinator: New(config)} }

// IsDelegated reports whether request, if it is addressed to a shard, is for a Delegate.
func IsDelegated(request *wire.Request) bool {
	switch request.Body.(type) {
	case *wire.Request_DelegateCommit, *wire.Request_GetTimestamps:
		return true
	}
	return false
}

// HandleCall serves a call for which IsDelegated is true.
func (d *Delegate) HandleCall(call rpc.Call) {
	if request := call.Request.GetDelegateCommit(); request != nil {
		d.startCommit(call, request)
	} else {
		d.relayTimestamp(call, call.Request.GetGetTimestamps())
	}
}

func (d *Delegate) relayTimestamp(call rpc.Call, request *wire.GetTimestampsRequest) {
	switch router := d.coordinator.router; {
	case request.GetCount() != 1 || request.Above != 0:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "a shard relays only count 1 and above 0, not %d and %d", request.GetCount(), request.GetAbove()))
	case router.IsUnreachable(keyspace.MetadataGroup):
		call.Reply(new(wire.Response))
	default:
		// After a failure, ts is 0. The client then asks the oracle, and gets any refusal from there.
		router.GetTimestamp(0, relayTimeout, func(ts keyspace.Timestamp, _ *wire.Error) {
			call.Reply(&wire.Response{Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{First: ts}}})
		})
	}
}

func (d *Delegate) startCommit(call rpc.Call, request *wire.DelegateCommitRequest) {
	if failure := d.checkRequest(call.Request.Group, request); failure != nil {
		call.Fail(failure)
		return
	}
	size := request.SizeVT() + participantOverhead*len(request.Participants)
	switch {
	case d.needsUnreachableGroup(request):
		call.Reply(new(wire.Response))
	case d.memorySize+size > maxDelegateMemory:
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "the node is running %d MiB of delegated commits", d.memorySize>>20))
	default:
		running := &delegatedCall{Call: call}
		running.planCommit(d.coordinator, request, func(err error) {
			d.memorySize -= size
			d.answer(running, running.describeResult(err))
		})
		d.memorySize += size
		d.calls.pushBack(&running.node, running)
		d.scheduleCheck()
		running.commit.start()
	}
}

// checkRequest checks what the commit path assumes. The shards check the prewrites and validations.
func (d *Delegate) checkRequest(shard keyspace.GroupID, request *wire.DelegateCommitRequest) *wire.Error {
	c, shards := d.coordinator, request.Participants
	isValid := shard == c.locateKey(request.Primary) && slices.Contains(shards, shard) && len(shards) == len(request.Prewrites)
	for index, participant := range shards {
		isValid = isValid && !c.isUnknownShard(participant) && (index == 0 || participant > shards[index-1])
	}
	for _, v := range request.Validations {
		isValid = isValid && !c.isUnknownShard(v.Shard) && v.Request != nil
	}
	switch {
	case request.SizeVT() > maxDelegatedSize:
		return rpc.Errorf(wire.ErrorCode_TOO_LARGE, "a delegated commit has %d bytes, the limit is %d", request.SizeVT(), maxDelegatedSize)
	case !isValid || request.StartTs == 0:
		return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "a delegated commit needs a start_ts, a primary on shard %d, complete validations, "+
			"and one prewrite for each of its participants, which are ascending and include that shard", shard)
	}
	return nil
}

func (d *Delegate) needsUnreachableGroup(request *wire.DelegateCommitRequest) bool {
	isUnreachable := d.coordinator.router.IsUnreachable
	return isUnreachable(keyspace.MetadataGroup) || slices.ContainsFunc(request.Participants, isUnreachable) ||
		slices.ContainsFunc(request.Validations, func(v *wire.ShardValidation) bool { return isUnreachable(v.Shard) })
}

// planCommit is the inverse of commit.newDelegateRequest. It takes ownership of request.
func (r *delegatedCall) planCommit(c *Coordinator, request *wire.DelegateCommitRequest, done func(error)) {
	t, m := &r.txn, &r.commit
	t.coordinator, t.isResumed, t.primary = c, true, request.Primary
	t.options = Options{LockTTL: time.Duration(request.LockTtlMs) * time.Millisecond, Timeout: time.Duration(request.TimeoutMs) * time.Millisecond}
	t.options.Retry.Attempt = int(request.Attempt)
	t.startTS.Store(request.StartTs)
	*m = commit{
		Coordinator: c, txn: t, lastPhase: afterFinalize, primaryShard: r.Request.Group, done: done,
		prepared:     PreparedTxn{ID: TxnID{StartTS: request.StartTs, Primary: request.Primary}, Participants: request.Participants},
		participants: make([]participant, len(request.Participants)),
		isShared:     true, ownsRecord: true, hasOldStartTS: request.HasOldStartTs,
	}
	for index, prewrite := range request.Prewrites {
		p, shard := &m.participants[index], request.Participants[index]
		p.shard, p.request.Group, p.request.Body, p.body.Prewrite = shard, shard, &p.body, prewrite
		t.keys.writeCount += len(prewrite.Mutations)
	}
	for _, v := range request.Validations {
		m.validations = append(m.validations, validation{v.Shard, v.Request})
	}
}

// describeResult requires that the commit has ended with err.
func (r *delegatedCall) describeResult(err error) *wire.DelegateCommitResponse {
	result := &wire.DelegateCommitResponse{UnusedTs: r.txn.unusedTS}
	switch r.txn.state {
	case stateCommitted:
		result.State, result.CommitTs = wire.TxnState_COMMITTED, r.txn.prepared.CommitTS
	case stateAborted:
		result.State = wire.TxnState_ABORTED
		if cause, ok := errors.AsType[*groupError](err); ok {
			result.CauseGroup, result.Cause = cause.group, cause.failure
		} else if shard, ok := errors.AsType[refusalError](err); ok {
			result.CauseGroup, result.Cause = keyspace.GroupID(shard), loadcontrol.Refusal
		}
	}
	return result
}

func (d *Delegate) answer(running *delegatedCall, result *wire.DelegateCommitResponse) {
	if !running.isAnswered {
		running.isAnswered = true
		d.calls.remove(&running.node)
		running.Reply(&wire.Response{Body: &wire.Response_DelegateCommit{DelegateCommit: result}})
	}
}

func (d *Delegate) scheduleCheck() {
	if !d.isCheckScheduled && !d.calls.isEmpty() {
		d.isCheckScheduled = true
		d.coordinator.loop.After(progressInterval, d.checkProgress)
	}
}

// checkProgress keeps the clients of slow commits waiting. It tells one to continue by itself if this
// node cannot reach a group, since the client may reach it.
func (d *Delegate) checkProgress() {
	for running := range d.calls.iterate {
		switch {
		case !running.needsReport:
			running.needsReport = true
		case d.needsUnreachableGroup(running.Request.GetDelegateCommit()):
			d.answer(running, new(wire.DelegateCommitResponse))
		default:
			running.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED})
		}
	}
	d.isCheckScheduled = false
	d.scheduleCheck()
}
