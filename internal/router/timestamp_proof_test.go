package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/continuity/oracleclock"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A restored node that forwards a read to its own shard must not replace the evidence of its lost time.
func TestForwardedReadKeepsADisagreementWithItsOrigin(t *testing.T) {
	scheduler := eventloop.NewScheduler(1)
	r := New(Config{Loop: scheduler})
	_, failure := r.ReadTimestamp(&wire.Response{OracleTimeMs: 5000})
	require.Nil(t, failure)
	scheduler.Advance(time.Second)
	for originTime, expected := range map[oracleclock.Time]oracleclock.Time{
		oracleclock.Absent: 6000, 5900: 6000, 8000: oracleclock.Unknown, oracleclock.Unknown: oracleclock.Unknown,
	} {
		request := &wire.Request{OracleTimeMs: originTime, Body: new(wire.Request_Read)}
		r.attachTimestampProof(request)
		require.Equal(t, expected, request.OracleTimeMs, "origin time %d", originTime)
	}
}

// recordingSender keeps a copy of each request.
type recordingSender struct {
	rpc.Sender
	requests []*wire.Request
}

func (s *recordingSender) SendRequest(_ string, request *wire.Request) {
	if request.GetRead() != nil {
		s.requests = append(s.requests, request.CloneVT())
	}
}

func TestLateReadIsRepeatedOnceWithAConfirmation(t *testing.T) {
	scheduler, sender := eventloop.NewScheduler(1), new(recordingSender)
	r := New(Config{Loop: scheduler, Sender: sender})
	_, failure := r.ReadTimestamp(&wire.Response{OracleTimeMs: 5000})
	require.Nil(t, failure)
	r.findRoute(1).leader = "leader"
	// countCopies answers each copy of a new read after delay.
	countCopies := func(delay time.Duration) (count int) {
		isDone := false
		r.Call(&wire.Request{Group: 1, Body: &wire.Request_Read{Read: new(wire.ReadRequest)}}, time.Minute, func(*wire.Response) { isDone = true })
		for ; !isDone; count++ {
			id := sender.requests[len(sender.requests)-1].Id
			scheduler.Advance(delay)
			r.HandleResponses("leader", []*wire.Response{{Id: id}})
		}
		return count
	}
	isConfirmed := func() bool { return sender.requests[len(sender.requests)-1].OracleTimeMs == oracleclock.Unknown }

	require.Equal(t, 1, countCopies(oracleclock.MaxDelay-time.Millisecond))
	require.False(t, isConfirmed())
	require.Equal(t, 2, countCopies(oracleclock.MaxDelay))
	require.True(t, isConfirmed())
	require.Equal(t, 1, countCopies(oracleclock.MaxDelay), "a slow leader confirms the first copy")
	require.True(t, isConfirmed())
	scheduler.Advance(oracleclock.MaxDelay)
	require.Equal(t, 1, countCopies(time.Millisecond))
	require.False(t, isConfirmed())
}
