package loadcontrol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/test/knownbug"
)

const (
	modelCapacity = 10_000 // Requests per second.
	modelTimeout  = 4 * time.Second
)

// model is a shard of limited capacity whose senders offer transactions of one request in an open loop.
type model struct {
	*fakeServer
	roundTrip time.Duration
	isDown    bool
}

func startModel(roundTrip time.Duration) *model {
	m := &model{fakeServer: newFakeServer(0), roundTrip: roundTrip}
	var refill func()
	refill = func() {
		if m.budget = modelCapacity / 1000; m.isDown {
			m.budget = 0
		}
		m.queue.beginBatch()
		m.After(time.Millisecond, refill)
	}
	refill()
	return m
}

type senderCounts struct{ waited, refused, completed int }

type modelSender struct {
	*model
	senderCounts
	window    *Window
	sendTimes []time.Duration // Of the requests in flight, which are served in order.
}

type modelGate interface {
	IsOpen() bool
	Wait(timeout time.Duration, start func(*wire.Error))
}

// offerTxns calls startTxn for each of rate transactions per second that passes gate.
func (c *senderCounts) offerTxns(loop eventloop.Loop, rate float64, gate modelGate, startTxn func()) {
	loop.After(time.Duration(loop.Rand().ExpFloat64()/rate*float64(time.Second)), func() {
		c.offerTxns(loop, rate, gate, startTxn)
		if gate.IsOpen() {
			startTxn()
			return
		}
		c.waited++
		gate.Wait(modelTimeout, func(failure *wire.Error) {
			if failure != nil {
				c.refused++
			} else {
				startTxn()
			}
		})
	})
}

func (m *model) startSender(rate float64) *modelSender {
	s := &modelSender{model: m, window: NewWindow(m)}
	s.offerTxns(m, rate, s.window, s.startTxn)
	return s
}

func (s *modelSender) startTxn() {
	s.window.Enter()
	s.sendTimes = append(s.sendTimes, s.Now())
	s.send(newRead(1), s)
}

func (s *modelSender) Respond(response *wire.Response) {
	sentAt, response := s.sendTimes[0], response.CloneVT()
	s.sendTimes = s.sendTimes[1:]
	s.After(s.roundTrip, func() {
		s.completed++
		s.window.RecordResponse(sentAt, response)
		s.window.Leave()
	})
}

func TestNothingWaitsBelowSaturation(t *testing.T) {
	m := startModel(3 * time.Millisecond)
	s := m.startSender(0.9 * modelCapacity)
	m.Advance(3 * time.Second)
	require.Zero(t, s.waited)
}

func TestLimitGrowsToFillALongRoute(t *testing.T) {
	m := startModel(200 * time.Millisecond)
	s := m.startSender(0.5 * modelCapacity)
	m.Advance(6 * time.Second)
	s.waited = 0
	m.Advance(2 * time.Second)
	require.Zero(t, s.waited+s.refused)
}

func TestOverloadKeepsTheCapacityAndSharesItEqually(t *testing.T) {
	for _, senderCount := range []int{1, 4, 24, 200} {
		t.Run(fmt.Sprint(senderCount), func(t *testing.T) {
			m := startModel(3 * time.Millisecond)
			var senders []*modelSender
			for index := range senderCount {
				senders = append(senders, m.startSender(float64(2+2*(index%2))*modelCapacity/float64(senderCount)))
			}
			m.Advance(modelTimeout)
			for _, s := range senders {
				s.senderCounts = senderCounts{}
			}
			m.Advance(time.Second)
			var completed []int
			total, inFlightCount := 0, 0
			for _, s := range senders {
				completed, total, inFlightCount = append(completed, s.completed), total+s.completed, inFlightCount+s.window.inFlightCount
			}
			require.InEpsilon(t, modelCapacity, total, 0.02)
			require.InEpsilon(t, slices.Min(completed), slices.Max(completed), 0.3)
			var violation error
			if inFlightCount >= modelCapacity/20 {
				violation = fmt.Errorf("the leader's queue is %d ms, expected less than 50 ms", inFlightCount*1000/modelCapacity)
			}
			if senderCount == 200 {
				require.LessOrEqual(t, inFlightCount, senderCount*minLimit)
				knownbug.Expect(t, violation)
			} else {
				require.NoError(t, violation)
			}
			require.Positive(t, senders[0].refused)
			require.Zero(t, m.refusalCount)
			require.False(t, senders[0].window.TryRefuse(0))
			require.True(t, senders[len(senders)-1].window.TryRefuse(modelTimeout))
		})
	}
}

func TestBacklogOfAnOutageDrainsWithoutRefusals(t *testing.T) {
	m := startModel(3 * time.Millisecond)
	s := m.startSender(0.7 * modelCapacity)
	m.Advance(time.Second)
	m.isDown = true
	m.Advance(2500 * time.Millisecond)
	require.LessOrEqual(t, s.window.inFlightCount, baseLimit)
	m.isDown = false
	m.Advance(7 * time.Second)
	require.Zero(t, s.refused)
	require.True(t, s.window.IsOpen())
}
