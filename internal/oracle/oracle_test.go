package oracle

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// harness is a Group whose commits and confirmations complete only when a test says so.
type harness struct {
	*Oracle
	scheduler     *eventloop.Scheduler
	proposals     []keyspace.Timestamp
	confirmations []func()
}

func startHarness(durableLimit keyspace.Timestamp) *harness {
	h := &harness{scheduler: eventloop.NewScheduler(1)}
	h.Oracle = Start(h.scheduler, h, new(proof.Signer), durableLimit)
	return h
}

func (h *harness) ProposeLimit(limit keyspace.Timestamp) { h.proposals = append(h.proposals, limit) }

func (h *harness) ConfirmLeadership(done func()) { h.confirmations = append(h.confirmations, done) }

func (h *harness) commitLimit() { h.SetDurableLimit(h.proposals[len(h.proposals)-1]) }

func (h *harness) completeConfirmation() {
	done := h.confirmations[0]
	h.confirmations = h.confirmations[1:]
	done()
	h.scheduler.Advance(0)
}

type result struct{ response *wire.Response }

func (r *result) Respond(response *wire.Response) { r.response = response }

func (r *result) getFirst() keyspace.Timestamp { return r.response.GetTimestamps().GetFirst() }

func (h *harness) request(count uint32, above keyspace.Timestamp) *result {
	r := new(result)
	body := &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: count, Above: above}}
	h.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: body}, Responder: r})
	h.scheduler.Advance(0)
	return r
}

// A confirmation that started before a request arrived does not exclude a newer leader.
func TestRequestNeedsConfirmationThatStartedAfterItArrived(t *testing.T) {
	h := startHarness(0)
	h.commitLimit()
	lone := h.request(1, 0)
	require.Nil(t, lone.response)
	require.Len(t, h.confirmations, 1, "a lone request does not wait for a batch")

	second, third := h.request(3, 0), h.request(1, 0)
	h.completeConfirmation()
	require.Equal(t, keyspace.TimestampStep, lone.getFirst())
	require.Nil(t, second.response)
	require.Len(t, h.confirmations, 1, "the later requests share one confirmation")

	h.completeConfirmation()
	require.Equal(t, 2*keyspace.TimestampStep, second.getFirst())
	require.Equal(t, 5*keyspace.TimestampStep, third.getFirst())
	require.Empty(t, h.confirmations)
}

func TestNewLeaderStartsAboveLimitAndWaitsForItsOwnWindow(t *testing.T) {
	const earlierLimit = 1000 * keyspace.TimestampStep
	h := startHarness(earlierLimit)
	r := h.request(1, 0)
	h.completeConfirmation()
	require.Nil(t, r.response)
	require.Equal(t, earlierLimit, h.Position())
	h.commitLimit()
	require.Equal(t, earlierLimit+keyspace.TimestampStep, r.getFirst())
}

// A new shard leader relies on the jump surviving a failover of the oracle.
func TestJumpIsDurableBeforeItIsAnsweredAndDelaysNoOtherRequest(t *testing.T) {
	const above = 1<<32 + 7
	h := startHarness(0)
	h.commitLimit()
	jump := h.request(1, above)
	h.completeConfirmation()
	other := h.request(1, 0)
	h.completeConfirmation()
	require.Nil(t, jump.response)
	require.Equal(t, keyspace.TimestampStep, other.getFirst())

	h.commitLimit()
	require.Equal(t, 1<<32+keyspace.TimestampStep, jump.getFirst())
	later := h.request(1, 0)
	h.completeConfirmation()
	require.Greater(t, later.getFirst(), jump.getFirst())
}

func TestWindowIsRenewedAheadOfNeed(t *testing.T) {
	h := startHarness(0)
	h.commitLimit()
	for range 40 {
		r := h.request(MaxCount/2, 0)
		h.completeConfirmation()
		require.NotNil(t, r.response)
		require.LessOrEqual(t, r.getFirst()+MaxCount/2*keyspace.TimestampStep, h.durableLimit)
		h.commitLimit()
	}
	require.IsIncreasing(t, h.proposals)
	require.Less(t, len(h.proposals), 12)
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	h := startHarness(0)
	h.commitLimit()
	results := []*result{h.request(0, 0), h.request(MaxCount+1, 0), h.request(1, 2*MaxJump), h.request(1, math.MaxUint64)}
	h.completeConfirmation()
	h.completeConfirmation()
	for _, r := range results {
		require.Equal(t, wire.ErrorCode_INVALID_REQUEST, r.response.Error.GetCode())
	}
	require.Equal(t, keyspace.TimestampStep, h.Position())
	require.Len(t, h.proposals, 1)
}

func TestQueueIsBoundedAndStopFailsIt(t *testing.T) {
	h := startHarness(0)
	results := []*result{h.request(1, 0)}
	h.completeConfirmation()
	for len(results) < maxQueueLength {
		results = append(results, h.request(1, 0))
	}
	require.Equal(t, wire.ErrorCode_OVERLOADED, h.request(1, 0).response.Error.GetCode())
	h.Stop(rpc.Errorf(wire.ErrorCode_NOT_LEADER, "stopped"))
	for _, r := range results {
		require.Equal(t, wire.ErrorCode_NOT_LEADER, r.response.Error.GetCode())
	}
}

// A client of cluster version 4 sets field 3 to offer its own confirmation. It takes a response without a term as confirmed.
func TestOracleConfirmsItselfForAnEarlierClient(t *testing.T) {
	h, r, request := startHarness(0), new(result), new(wire.GetTimestampsRequest)
	h.commitLimit()
	require.NoError(t, request.UnmarshalVT([]byte{1 << 3, 1, 3 << 3, 1}))
	h.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_GetTimestamps{GetTimestamps: request}}, Responder: r})
	h.scheduler.Advance(0)
	require.Nil(t, r.response)
	h.completeConfirmation()
	require.NotZero(t, r.response.GetTimestamps().GetFirst())
}
