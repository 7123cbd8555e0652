package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/heaplimit"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxDelegateMemory bounds the calls in progress, in bytes, under any memory limit. Each counts as its size plus
	// requestOverhead, which a commit adds again for each participant.
	maxDelegateMemory = 64 << 20
	requestOverhead   = 1 << 10
	// directDivisor is the ratio of that memory to the part that admits the calls which a client can also send directly.
	directDivisor = 4
	// progressInterval separates the checks of the calls in progress. Two of them are below the time
	// after which a router repeats a request.
	progressInterval = rpc.MaxWait / 2
	// maxForwardDuration ends a forwarded request that waits for a lock, since its client may be gone.
	maxForwardDuration = RequestTimeout + time.Second
	// delegatedStatusInterval separates the checks whether the client of a slow commit has aborted it.
	delegatedStatusInterval = time.Second
)

// Delegate runs on a node. It forwards the requests and runs the commits of lightly loaded clients, so
// that they share frames and requests to the oracle. It is confined to the loop of its Config.
type Delegate struct {
	coordinator             *Coordinator
	calls                   list[delegatedCall]
	latestTimestampCall     *timestampCall // Nil once it has ended.
	memorySize, memoryLimit int
	isCheckScheduled        bool
}

// delegatedCall is a wire.ForwardRequest whose client awaits a response.
type delegatedCall struct {
	rpc.Call
	forwarded *wire.Request
	commit    *commit // Nil unless forwarded is a DelegateCommit.
	node      listNode[delegatedCall]
	startedAt time.Duration
	isExpired bool // It was cancelled after maxForwardDuration.
}

// timestampCall is a forwarded request for a timestamp.
type timestampCall struct {
	responder rpc.Responder
	isDone    bool
	// heldResponses are those of the early reads that followed the call. The client cannot use them without the
	// timestamp, so they wait and share its packet.
	heldResponses []func()
}

// delegatedCommit embeds the parts of a commit to save allocations.
type delegatedCommit struct {
	commit commit
	txn    Txn
}

// NewDelegate returns a delegate whose calls have at most memoryLimit bytes. config.LoadShare must be nil.
func NewDelegate(config Config, memoryLimit int64) *Delegate {
	return &Delegate{coordinator: New(config), memoryLimit: int(min(memoryLimit, maxDelegateMemory))}
}

func (d *Delegate) hasMemoryFor(request *wire.Request, size int) bool {
	if request.GetDelegateCommit() != nil {
		return d.memorySize+size <= d.memoryLimit
	}
	// The node copies a forwarded result three times.
	hasResult := request.GetRead() != nil || request.GetScan() != nil
	return d.memorySize+size <= d.memoryLimit/directDivisor && (!hasResult || !heaplimit.IsCollecting())
}

// isForwardable reports whether a Delegate serves request. It acts with the rights of a node, so this
// must hold only for requests that any client may send.
func isForwardable(request *wire.Request) bool {
	switch body := request.Body.(type) {
	case *wire.Request_Read, *wire.Request_Scan, *wire.Request_Prewrite, *wire.Request_Validate, *wire.Request_Commit,
		*wire.Request_Finalize, *wire.Request_Abort, *wire.Request_GetStatus, *wire.Request_InspectLock, *wire.Request_Heartbeat,
		*wire.Request_AcquireSpans, *wire.Request_ReleaseSpans, *wire.Request_ReleaseReservations, *wire.Request_Pin, *wire.Request_DelegateCommit,
		*wire.Request_ReportConflict, *wire.Request_ConfirmReservations:
		return true
	case *wire.Request_GetTimestamps:
		return body.GetTimestamps.GetCount() == 1 && body.GetTimestamps.Above == 0
	}
	return false
}

func decodeForwardedRequest(encoded []byte) (*wire.Request, *wire.Error) {
	if len(encoded) > maxForwardedSize {
		return nil, rpc.Errorf(wire.ErrorCode_TOO_LARGE, "a forwarded request has %d bytes, the limit is %d", len(encoded), maxForwardedSize)
	}
	request := new(wire.Request)
	if request.UnmarshalVTUnsafe(encoded) != nil || !isForwardable(request) {
		return nil, rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the forwarded request (%T) is malformed, or not one that a node forwards", request.Body)
	}
	return request, nil
}

// HandleCall serves a call whose body is a wire.ForwardRequest.
func (d *Delegate) HandleCall(call rpc.Call) {
	router, forward := d.coordinator.router, call.Request.GetForward()
	request, failure := decodeForwardedRequest(forward.Request)
	timeout := min(time.Duration(forward.TimeoutMs)*time.Millisecond, RequestTimeout)
	size := len(forward.Request) + requestOverhead*(1+len(request.GetDelegateCommit().GetParticipants()))
	switch {
	case failure != nil:
		call.Fail(failure)
	case call.Request.Id == 0:
		router.Send(request)
	case !d.hasMemoryFor(request, size):
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "the node is forwarding %d MiB of requests", d.memorySize>>20))
	case request.GetDelegateCommit() != nil:
		d.startCommit(call, request, size)
	case request.GetGetTimestamps() != nil:
		d.forwardTimestamp(call.Responder, timeout, d.trackCall(&delegatedCall{Call: call, forwarded: request}, size))
	case request.GetRead() != nil || request.GetScan() != nil:
		d.forwardRead(call, request, timeout, d.trackCall(&delegatedCall{Call: call, forwarded: request}, size))
	default:
		router.Call(request, timeout, d.trackCall(&delegatedCall{Call: call, forwarded: request}, size))
		router.NotifyOnLockWait(request, func() { reportLockWait(call) })
	}
}

// reportLockWait passes a leader's report of a lock wait on to the client of call, which has not ended.
func reportLockWait(call rpc.Call) {
	call.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED, IsLockWait: true})
}

// forwardRead also passes on the leader's report that the read or scan waits for a lock.
func (d *Delegate) forwardRead(call rpc.Call, request *wire.Request, timeout time.Duration, respond func(*wire.Response)) {
	if isEarlyRead(request) {
		respond = d.holdForTimestamp(call.Responder, respond)
	}
	if request.GetScan().GetSkipLocked() {
		d.forwardSkipLockedScan(request, timeout, respond)
	} else {
		d.coordinator.router.Call(request, timeout, respond)
	}
	d.coordinator.router.NotifyOnLockWait(request, func() { reportLockWait(call) })
}

// forwardSkipLockedScan tells the client of further copies, which may reserve entries. See reservationReleases.resentScanShards.
func (d *Delegate) forwardSkipLockedScan(request *wire.Request, timeout time.Duration, respond func(*wire.Response)) {
	isResent := false
	d.coordinator.router.Call(request, timeout, func(response *wire.Response) {
		if page := response.GetScan(); page != nil {
			page.IsResent = isResent
		}
		respond(response)
	})
	d.coordinator.router.NotifyOnResend(request, func() { isResent = true })
}

func isEarlyRead(request *wire.Request) bool {
	read, scan := request.GetRead(), request.GetScan()
	return read != nil && read.Ts == 0 || scan != nil && scan.Ts == 0
}

func (d *Delegate) forwardTimestamp(responder rpc.Responder, timeout time.Duration, respond func(*wire.Response)) {
	call := &timestampCall{responder: responder}
	d.latestTimestampCall = call
	d.coordinator.router.GetTimestamp(0, timeout, func(ts keyspace.Timestamp, failure *wire.Error) {
		if call.isDone = true; d.latestTimestampCall == call {
			d.latestTimestampCall = nil
		}
		respond(&wire.Response{Error: failure, Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{First: ts}}})
		for _, send := range call.heldResponses {
			send()
		}
	})
}

// holdForTimestamp returns respond, delayed until the end of the timestampCall that responder has just made, if any.
func (d *Delegate) holdForTimestamp(responder rpc.Responder, respond func(*wire.Response)) func(*wire.Response) {
	call := d.latestTimestampCall
	return func(response *wire.Response) {
		if call == nil || call.responder != responder || call.isDone {
			respond(response)
		} else {
			call.heldResponses = append(call.heldResponses, func() { respond(response) })
		}
	}
}

// trackCall returns the function that ends call.
func (d *Delegate) trackCall(running *delegatedCall, size int) (respond func(*wire.Response)) {
	running.startedAt = d.coordinator.loop.Now()
	d.memorySize += size
	d.calls.pushBack(&running.node, running)
	d.scheduleCheck()
	return func(response *wire.Response) {
		d.memorySize -= size
		d.calls.remove(&running.node)
		if running.isExpired {
			running.Fail(&wire.Error{Code: wire.ErrorCode_BLOCKED})
			return
		}
		encoded, _ := response.MarshalVT() // The generated encoder never fails.
		running.Reply(&wire.Response{Body: &wire.Response_Forwarded{Forwarded: encoded}})
	}
}

func (d *Delegate) scheduleCheck() {
	if !d.isCheckScheduled && !d.calls.isEmpty() {
		d.isCheckScheduled = true
		d.coordinator.loop.After(progressInterval, d.checkProgress)
	}
}

// checkProgress keeps the clients of slow calls from repeating them.
func (d *Delegate) checkProgress() {
	for running := range d.calls.iterate {
		switch age := d.coordinator.loop.Now() - running.startedAt; {
		case age >= maxForwardDuration+d.coordinator.router.GetLinkDelay(running.forwarded) && running.forwarded.GetDelegateCommit() == nil:
			running.isExpired = true
			d.coordinator.router.Cancel(running.forwarded)
		case age >= progressInterval && running.commit != nil:
			running.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED, Message: running.commit.getDelayReason(), UnresolvedLock: running.commit.findUnresolvedLock()})
		case age >= progressInterval:
			router, request := d.coordinator.router, running.forwarded
			running.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED, Message: router.GetDelayReason(request), UnresolvedLock: router.GetUnresolvedLock(request)})
		}
	}
	for m := range d.coordinator.commits.iterate {
		m.failIfAborted()
	}
	d.isCheckScheduled = false
	d.scheduleCheck()
}

// findUnresolvedLock returns a lock that m waits for, and whose primary only the client may reach, or nil.
func (m *commit) findUnresolvedLock() (lock *wire.UnresolvedLock) {
	for index := range m.participants {
		lock = cmp.Or(lock, m.router.GetUnresolvedLock(&m.participants[index].request))
	}
	for request := range m.pendingChecks.iterate {
		lock = cmp.Or(lock, m.router.GetUnresolvedLock(request))
	}
	return lock
}

// failIfAborted asks the primary if that is due. A client that gives up aborts its commit there, and the
// delegate would otherwise wait for a lock on another shard for up to keyspace.MaxLockTTL.
func (m *commit) failIfAborted() {
	if m.isStopped || m.isCommitSent || m.loop.Now() < m.statusDueAt {
		return
	}
	m.statusDueAt = m.loop.Now() + delegatedStatusInterval
	id := m.prepared.ID
	body := &wire.Request_GetStatus{GetStatus: &wire.GetStatusRequest{StartTs: id.StartTS, Primary: id.Primary}}
	m.router.Call(&wire.Request{Group: m.primaryShard, Body: body}, delegatedStatusInterval, func(response *wire.Response) {
		if decided, ok := readDecision(id, response); ok && decided.outcome.State == Aborted && !m.isStopped && !m.isCommitSent {
			m.fail(decided.checkState(Committed))
		}
	})
}

func (d *Delegate) startCommit(call rpc.Call, request *wire.Request, size int) {
	running := new(delegatedCommit)
	respond := d.trackCall(&delegatedCall{Call: call, forwarded: request, commit: &running.commit}, size)
	if failure := d.checkRequest(request.Group, request.GetDelegateCommit()); failure != nil {
		respond(&wire.Response{Error: failure})
		return
	}
	running.planCommit(d.coordinator, request.GetDelegateCommit(), func(err error) {
		respond(&wire.Response{Body: &wire.Response_DelegateCommit{DelegateCommit: running.describeResult(err)}})
	})
	running.commit.onLockWait = func() {
		if !running.commit.isStopped {
			reportLockWait(call)
		}
	}
	running.commit.start()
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
	if !isValid || request.StartTs == 0 {
		return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "a delegated commit needs a start_ts, a primary on shard %d, complete validations, "+
			"and one prewrite for each of its participants, which are ascending and include that shard", shard)
	}
	return nil
}

// planCommit is the inverse of commit.newDelegateRequest. It takes ownership of request.
func (r *delegatedCommit) planCommit(c *Coordinator, request *wire.DelegateCommitRequest, done func(error)) {
	t, m := &r.txn, &r.commit
	t.coordinator, t.isResumed, t.primary = c, true, request.Primary
	t.options = Options{LockTTL: time.Duration(request.LockTtlMs) * time.Millisecond, Timeout: time.Duration(request.TimeoutMs) * time.Millisecond}
	t.options.UsesRetry = true // The client handles a conflict.
	t.options.Retry.Attempt, t.load.mayStart = int(request.Attempt), true
	t.startTS.Store(request.StartTs)
	*m = commit{
		Coordinator: c, txn: t, lastPhase: afterFinalize, primaryShard: c.locateKey(request.Primary), done: done,
		prepared:     PreparedTxn{ID: c.newTxnID(request.StartTs, request.Primary), Participants: request.Participants},
		participants: make([]participant, len(request.Participants)),
		isShared:     true, ownsRecord: true, hasOldStartTS: request.HasOldStartTs, statusDueAt: c.loop.Now() + delegatedStatusInterval,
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
func (r *delegatedCommit) describeResult(err error) *wire.DelegateCommitResponse {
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
