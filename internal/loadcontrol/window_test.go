package loadcontrol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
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
	// isFIFO bypasses the Queue, whose polling of thousands of declined flows would make a test slow.
	isFIFO    bool
	busyUntil time.Duration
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

func startFIFOModel(roundTrip time.Duration) *model {
	return &model{fakeServer: newFakeServer(0), roundTrip: roundTrip, isFIFO: true}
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
	if !s.isFIFO {
		s.send(newRead(1), s)
		return
	}
	delay := max(s.busyUntil-s.Now(), 0)
	s.busyUntil = s.Now() + delay + time.Second/modelCapacity
	s.After(delay, func() { s.Respond(&wire.Response{QueueDelayUs: uint32(delay.Microseconds())}) })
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
			require.Less(t, inFlightCount, modelCapacity/20, "the leader's queue exceeds 50 ms")
			require.Positive(t, senders[0].refused)
			require.Zero(t, m.refusalCount)
			require.False(t, senders[0].window.TryRefuse(0))
			require.True(t, senders[len(senders)-1].window.TryRefuse(modelTimeout))
		})
	}
}

// Each sender has a few requests per second, so its limit and its share take many seconds to settle.
func TestLeaderQueueIsBoundedForThousandsOfSenders(t *testing.T) {
	const measuredSeconds = 10
	for senderCount, maxDelay := range map[int]time.Duration{1000: 50 * time.Millisecond, 4000: 100 * time.Millisecond} {
		t.Run(fmt.Sprint(senderCount), func(t *testing.T) {
			m := startFIFOModel(3 * time.Millisecond)
			var senders []*modelSender
			for index := range senderCount {
				senders = append(senders, m.startSender(float64(2+2*(index%2))*modelCapacity/float64(senderCount)))
			}
			m.Advance(30 * time.Second)
			for _, s := range senders {
				s.senderCounts = senderCounts{}
			}
			for range 10 * measuredSeconds {
				m.Advance(time.Second / 10)
				require.Less(t, m.busyUntil-m.Now(), maxDelay)
			}
			var completed []int
			total := 0
			for _, s := range senders {
				completed, total = append(completed, s.completed), total+s.completed
			}
			require.InEpsilon(t, measuredSeconds*modelCapacity, total, 0.02)
			require.Greater(t, slices.Min(completed), total/senderCount/4)
		})
	}
}

// Transactions that have waited for another shard send their requests without a wait.
func TestRequestsThatBypassAWindowStarveNoWaiter(t *testing.T) {
	for _, senderCount := range []int{0, 200} {
		t.Run(fmt.Sprint(senderCount), func(t *testing.T) {
			m := startFIFOModel(30 * time.Millisecond)
			for range senderCount {
				m.startSender(3 * modelCapacity / float64(senderCount))
			}
			s := m.startSender(2)
			m.Advance(modelTimeout)
			for range 10_000 {
				for s.window.inFlightCount < 2*baseLimit {
					s.startTxn()
				}
				m.Advance(time.Millisecond)
			}
			require.Positive(t, s.waited)
			require.Zero(t, s.refused)
			require.Less(t, len(s.window.waiters), 5)
		})
	}
}

func TestLimitRecoversAfterAnOverloadByManySenders(t *testing.T) {
	m := startFIFOModel(3 * time.Millisecond)
	s := m.startSender(100)
	for range 1000 {
		other := &modelSender{model: m, window: NewWindow(m)}
		var sendRequests func()
		sendRequests = func() {
			if other.window.inFlightCount == 0 {
				other.startTxn()
			}
			if m.Now() < 5*time.Second {
				m.After(10*time.Millisecond, sendRequests)
			}
		}
		sendRequests()
	}
	m.Advance(5 * time.Second)
	require.Less(t, s.window.activeLimit.value, 1.0)
	m.Advance(3 * time.Second)
	require.True(t, s.window.IsOpen())
	require.GreaterOrEqual(t, s.window.activeLimit.value, 16.0)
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
