package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// recordGaps passes count timestamps to share, each gap timestamps after the previous one.
func recordGaps(share *LoadShare, count int, gap keyspace.Timestamp) *LoadShare {
	for range count {
		share.recordTimestamp(share.highestTS + gap*keyspace.TimestampStep)
	}
	return share
}

func TestLoadShareFollowsTheNumberOfEqualClients(t *testing.T) {
	share := NewLoadShare(48)
	require.False(t, share.isSmall())
	require.True(t, recordGaps(share, 2, 1000).isSmall())
	require.False(t, recordGaps(share, 1000, 16).isSmall())
	require.False(t, recordGaps(share, 3, 1<<24).isSmall(), "leader changes skip timestamps")
	require.True(t, recordGaps(share, 1000, 1000).isSmall())
	require.True(t, recordGaps(share, 2000, 1).isSmall(), "a burst follows a stall")
	require.False(t, recordGaps(share, historyLength, 1).isSmall())

	recordGaps(share, 1000, 1000).recordDemand(maxDelegatedTxns - 1)
	require.True(t, share.isSmall())
	share.recordDemand(maxDelegatedTxns)
	require.False(t, recordGaps(share, 2, 1000).isSmall(), "a busy client has a small share only because it is slow")
}

func (h *harness) forwardToShard4() {
	c := h.coordinator
	c.loadShare = recordGaps(NewLoadShare(3), 100, 1000)
	c.router = &forwardingRouter{Router: h, loop: h.loop, shardCount: testShardCount, loadShare: c.loadShare, delegateShard: 4}
}

func encodeMessage(t *testing.T, message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func unwrapRequest(t *testing.T, envelope *wire.Request) *wire.Request {
	request, failure := decodeForwardedRequest(envelope.GetForward().Request)
	require.Nil(t, failure)
	return request
}

// delegation is a client and a Delegate, each with a scripted router.
type delegation struct {
	client, node *harness
	delegate     *Delegate
	responses    []*wire.Response

	txn       *Txn
	task      Task
	committed *result
	request   *wire.Request
}

func (d *delegation) Respond(response *wire.Response) { d.responses = append(d.responses, response) }

// startDelegation returns once the client has sent a commit that read key3 and writes key1 and key2.
func startDelegation(t *testing.T) *delegation {
	d := &delegation{client: newHarness(t), node: newHarness(t)}
	d.delegate = NewDelegate(Config{Loop: d.node.loop, Router: d.node, ShardCount: testShardCount}, maxDelegateMemory)
	d.txn = d.client.put(d.client.begin(Options{}), key1, key2)
	d.client.read(d.txn, key3, &wire.Value{})
	d.client.forwardToShard4()
	d.committed, d.task = d.client.commit(d.txn)
	d.request = d.client.expectSent("forward@4")[0].CloneVT()
	d.request.Id = 1
	return d
}

func (d *delegation) deliverRequest() {
	d.delegate.HandleCall(rpc.Call{Request: d.request, Responder: d})
}

func (d *delegation) deliverLastResponse() {
	d.client.answer(d.responses[len(d.responses)-1], "forward@4")
}

func TestDelegateRunsTheWholeCommit(t *testing.T) {
	d := startDelegation(t)
	d.deliverRequest()
	d.node.lockPrimary(1)
	d.node.expectSent("prewrite@2")
	d.node.answer(preparedResponse, "prewrite@2")
	d.node.answer(emptyResponse, "validate@3")
	d.node.answer(committedResponse, "commit@1")
	d.node.expectSent("validate@3", "commit@1", "finalize(COMMITTED)@2")
	d.deliverLastResponse()
	d.committed.expect()
	d.client.expectSent()
	require.EqualValues(t, scriptedCommitTS, d.txn.Prepared().CommitTS)
	require.Zero(t, d.delegate.memorySize)
}

func TestDelegateEndsABlockedCommitThatItsClientHasAborted(t *testing.T) {
	d := startDelegation(t)
	d.deliverRequest()
	d.node.answer(preparedResponse, "prewrite@1")
	d.node.advance(delegatedStatusInterval + progressInterval)
	d.node.answer(preparedResponse, "getstatus@1")
	d.node.advance(delegatedStatusInterval + progressInterval)
	d.node.answer(abortedResponse, "getstatus@1", "abort@1")
	d.node.expectNoPending("prewrite@2")
	require.Zero(t, d.delegate.memorySize)
}

func TestDelegateReportsTheCauseOfAnAbort(t *testing.T) {
	d := startDelegation(t)
	d.deliverRequest()
	d.node.lockPrimary(1)
	d.node.answer(newConflict(key2), "prewrite@2")
	require.Empty(t, d.responses, "another copy of the request may commit")
	d.node.answer(abortedResponse, "abort@1")
	d.deliverLastResponse()
	d.committed.expect(ErrConflict)
	d.client.skipSent()
	d.txn.Retry(func(error) {})
	require.Equal(t, key2, unwrapRequest(t, d.client.expectSent("forward@4", "forward@4", "forward@4")[2]).GetAcquireSpans().Spans[0].Key)
}

func TestUnansweredDelegationIsNeverPresumedAborted(t *testing.T) {
	d := startDelegation(t)
	d.client.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "forward@4")
	require.NotNil(t, unwrapRequest(t, d.client.expectSent("forward@4")[0]).GetAbort())
	refusal := encodeMessage(t, newRefusal(wire.ErrorCode_TXN_COMMITTED, committedResponse))
	d.client.answer(&wire.Response{Body: &wire.Response_Forwarded{Forwarded: refusal}}, "forward@4")
	d.committed.expect()
}

func TestCancelledDelegationIsUnknownUntilThePrimaryAnswers(t *testing.T) {
	d := startDelegation(t)
	d.task.Cancel(context.Canceled)
	d.client.expectSent("forward@4")
	d.committed.expect(ErrOutcomeUnknown)
	d.client.coordinator.router = d.client
	repeated, _ := d.client.commit(d.txn)
	d.client.answer(abortedResponse, "abort@1", "finalize(ABORTED)@2")
	repeated.expect(ErrTxnAborted)
}

func TestClientLeavesADelegateShardWithoutLeader(t *testing.T) {
	d := startDelegation(t)
	d.client.unreachable[4], d.client.unreachable[1] = true, true
	d.client.advance(progressInterval)
	require.NotNil(t, unwrapRequest(t, d.client.expectSent("forward@2")[0]).GetDelegateCommit())
	require.False(t, d.committed.isDone)
}

func TestDelegateReportsProgressAndThenDropsABlockedRequest(t *testing.T) {
	d := startDelegation(t)
	d.request.GetForward().Request = encodeMessage(t, &wire.Request{Group: 2, Body: &wire.Request_Read{Read: new(wire.ReadRequest)}})
	d.deliverRequest()
	d.node.expectSent("read@2")
	d.node.advance(maxForwardDuration)
	require.Equal(t, wire.ErrorCode_QUEUED, d.responses[0].Error.GetCode())
	require.Equal(t, wire.ErrorCode_BLOCKED, d.responses[len(d.responses)-1].Error.GetCode())
	require.Zero(t, d.delegate.memorySize)
}

func TestDelegateForwardsOnlyWhatAClientMaySend(t *testing.T) {
	for _, request := range []*wire.Request{
		{},
		{Body: &wire.Request_Admin{Admin: new(wire.AdminRequest)}},
		{Body: &wire.Request_Forward{Forward: new(wire.ForwardRequest)}},
		{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1, Above: 1 << 30}}},
	} {
		d := startDelegation(t)
		d.request.GetForward().Request = encodeMessage(t, request)
		d.deliverRequest()
		d.node.expectSent()
		require.Equal(t, wire.ErrorCode_INVALID_REQUEST, d.responses[0].Error.GetCode(), request)
	}
}

func TestDelegateRefusesMalformedCommits(t *testing.T) {
	for name, damage := range map[string]func(*wire.DelegateCommitRequest){
		"no start timestamp":    func(r *wire.DelegateCommitRequest) { r.StartTs = 0 },
		"primary elsewhere":     func(r *wire.DelegateCommitRequest) { r.Primary = key2 },
		"missing prewrite":      func(r *wire.DelegateCommitRequest) { r.Prewrites = r.Prewrites[:1] },
		"descending shards":     func(r *wire.DelegateCommitRequest) { r.Participants = []uint32{2, 1} },
		"unknown shard":         func(r *wire.DelegateCommitRequest) { r.Participants[1] = testShardCount + 1 },
		"no primary shard":      func(r *wire.DelegateCommitRequest) { r.Participants = []uint32{2, 3} },
		"incomplete validation": func(r *wire.DelegateCommitRequest) { r.Validations[0].Request = nil },
	} {
		d := startDelegation(t)
		request := unwrapRequest(t, d.request)
		damage(request.GetDelegateCommit())
		d.request.GetForward().Request = encodeMessage(t, request)
		d.deliverRequest()
		d.node.expectSent()
		require.Equal(t, wire.ErrorCode_INVALID_REQUEST, unwrapResponse(d.responses[0]).Error.GetCode(), name)
	}
}

// slowOracle is a harness whose one timestamp the test delivers.
type slowOracle struct {
	*harness
	deliver func(keyspace.Timestamp, *wire.Error)
}

func (o *slowOracle) GetTimestamp(_ keyspace.Timestamp, _ time.Duration, done func(keyspace.Timestamp, *wire.Error)) {
	o.deliver = done
}

func TestOnlyAClientsOwnEarlyReadWaitsForItsTimestamp(t *testing.T) {
	node, client, otherClient := &slowOracle{harness: newHarness(t)}, new(delegation), new(delegation)
	delegate := NewDelegate(Config{Loop: node.loop, Router: node, ShardCount: testShardCount}, maxDelegateMemory)
	forward := func(sender *delegation, request *wire.Request) {
		body := &wire.Request_Forward{Forward: &wire.ForwardRequest{Request: encodeMessage(t, request)}}
		delegate.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: body}, Responder: sender})
	}
	forward(client, &wire.Request{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}})
	forward(client, &wire.Request{Group: 1, Body: &wire.Request_Read{Read: &wire.ReadRequest{SinceTs: 1}}})
	forward(client, &wire.Request{Group: 2, Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 1}}})
	forward(client, &wire.Request{Group: 3, Body: &wire.Request_Scan{Scan: &wire.ScanRequest{SinceTs: 1}}})
	forward(otherClient, &wire.Request{Group: 4, Body: &wire.Request_Read{Read: &wire.ReadRequest{SinceTs: 1}}})

	node.answer(emptyResponse, "read@1", "read@4")
	require.Empty(t, client.responses)
	require.Len(t, otherClient.responses, 1)
	node.answer(emptyResponse, "read@2")
	require.Len(t, client.responses, 1)
	node.deliver(keyspace.TimestampStep, nil)
	require.Len(t, client.responses, 3)
	node.answer(emptyResponse, "scan@3")
	require.Len(t, client.responses, 4)
	require.Zero(t, delegate.memorySize)
}
