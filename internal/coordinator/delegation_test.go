package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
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
	require.False(t, recordGaps(share, 1000, 16).isSmall())
	require.False(t, recordGaps(share, 3, 1<<24).isSmall(), "leader changes skip timestamps")
	require.True(t, recordGaps(share, evidenceCount, 1000).isSmall())
	require.True(t, recordGaps(share, 1000, 1000).isSmall())
	require.False(t, recordGaps(share, 2*evidenceCount, 1).isSmall())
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
	d.delegate = NewDelegate(Config{Loop: d.node.loop, Router: d.node, ShardCount: testShardCount})
	d.txn = d.client.put(d.client.begin(Options{}), key1, key2)
	d.client.read(d.txn, key3, &wire.Value{})
	d.client.coordinator.loadShare = recordGaps(NewLoadShare(3), 100, 1000)
	d.committed, d.task = d.client.commit(d.txn)
	d.request = d.client.expectSent("delegatecommit@1")[0].CloneVT()
	d.request.Id = 1
	return d
}

func (d *delegation) deliverRequest() {
	d.delegate.HandleCall(rpc.Call{Request: d.request, Responder: d})
}

func (d *delegation) deliverLastResponse() {
	d.client.answer(d.responses[len(d.responses)-1], "delegatecommit@1")
}

func TestDelegateRunsTheWholeCommit(t *testing.T) {
	d := startDelegation(t)
	d.deliverRequest()
	d.node.expectSent("prewrite@1", "prewrite@2")
	d.node.answer(preparedResponse, "prewrite@1", "prewrite@2")
	d.node.answer(emptyResponse, "validate@3")
	d.node.answer(committedResponse, "commit@1")
	d.node.expectSent("validate@3", "commit@1", "finalize(COMMITTED)@2")
	d.deliverLastResponse()
	d.committed.expect()
	d.client.expectSent()
	require.EqualValues(t, scriptedCommitTS, d.txn.Prepared().CommitTS)
	require.Zero(t, d.delegate.memorySize)
}

func TestDelegateReportsTheCauseOfAnAbort(t *testing.T) {
	d := startDelegation(t)
	d.deliverRequest()
	d.node.answer(newConflict(key2), "prewrite@2")
	require.Empty(t, d.responses, "another copy of the request may commit")
	d.node.answer(abortedResponse, "abort@1")
	d.deliverLastResponse()
	d.committed.expect(ErrConflict)
	d.txn.Retry(func(error) {})
	d.client.expectSent("acquireturn@2")
}

func TestClientContinuesWhenTheDelegateCannotReachAShard(t *testing.T) {
	d := startDelegation(t)
	d.deliverRequest()
	d.node.advance(2 * progressInterval)
	require.Equal(t, wire.ErrorCode_QUEUED, d.responses[0].Error.GetCode())
	d.node.unreachable[2] = true
	d.node.advance(progressInterval)
	d.deliverLastResponse()
	d.client.expectSent("prewrite@1", "prewrite@2")

	// The conflict is with the delegate's own commit, so the client must not presume an abort.
	d.client.answer(preparedResponse, "prewrite@1", "prewrite@2")
	d.client.answer(newConflict(key3), "validate@3")
	d.client.expectSent("validate@3", "abort@1")
	d.client.answer(newRefusal(wire.ErrorCode_TXN_COMMITTED, committedResponse), "abort@1")
	d.committed.expect()
}

func TestCancelledDelegationIsUnknownUntilThePrimaryAnswers(t *testing.T) {
	d := startDelegation(t)
	d.task.Cancel(context.Canceled)
	d.client.expectSent("abort@1")
	d.committed.expect(ErrOutcomeUnknown)
	repeated, _ := d.client.commit(d.txn)
	d.client.answer(abortedResponse, "abort@1", "abort@1", "finalize(ABORTED)@2")
	repeated.expect(ErrTxnAborted)
}

func TestClientAsksTheOracleIfTheRelayFails(t *testing.T) {
	h := newHarness(t)
	h.coordinator.loadShare = recordGaps(NewLoadShare(3), 100, 1000)
	relayed := &wire.Response{Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{First: scriptedCommitTS}}}
	var results []keyspace.Timestamp
	for _, response := range []*wire.Response{relayed, emptyResponse, newFailure(wire.ErrorCode_UNAVAILABLE)} {
		h.coordinator.getTimestampVia(2, func(ts keyspace.Timestamp, _ error) { results = append(results, ts) })
		h.answer(response, "gettimestamps@2")
	}
	require.Equal(t, []keyspace.Timestamp{scriptedCommitTS, keyspace.TimestampStep, 2 * keyspace.TimestampStep}, results)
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
		damage(d.request.GetDelegateCommit())
		d.deliverRequest()
		d.node.expectSent()
		require.Equal(t, wire.ErrorCode_INVALID_REQUEST, d.responses[0].Error.GetCode(), name)
	}
}
