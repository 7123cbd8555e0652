package loadcontrol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// clusterModel is one node that serves modelCapacity transactions of one step per second, and reports no delay.
type clusterModel struct {
	*eventloop.Scheduler
	latestTS  keyspace.Timestamp
	busyUntil time.Duration
}

func newClusterModel() *clusterModel { return &clusterModel{Scheduler: eventloop.NewScheduler(1)} }

type modelClient struct {
	*clusterModel
	senderCounts
	window  *ClientWindow
	latency time.Duration // Without a queue.
}

func (m *clusterModel) startClient(rate float64, latency time.Duration) *modelClient {
	c := &modelClient{clusterModel: m, window: NewClientWindow(m, 1), latency: latency}
	c.offerTxns(m, rate, c.window, c.startTxn)
	return c
}

func (c *modelClient) startTxn() {
	startedAt := c.Now()
	c.latestTS += keyspace.TimestampStep
	c.busyUntil = max(c.busyUntil, startedAt) + time.Second/modelCapacity
	c.window.Enter()
	c.window.BeginStep()
	c.window.BeginOracleRequest()
	c.window.EndOracleRequest(startedAt-c.latency/4, nil)
	c.window.RecordTimestamp(c.latestTS)
	c.After(c.busyUntil-startedAt+c.latency, func() {
		c.completed++
		c.window.RecordStep(startedAt)
		c.window.EndStep()
		c.window.Leave()
	})
}

func TestClientsAtUnequalDistancesShareAnOverloadedCluster(t *testing.T) {
	const measuredSeconds = 5
	for _, clientCount := range []int{1, 4, 300} {
		t.Run(fmt.Sprint(clientCount), func(t *testing.T) {
			m := newClusterModel()
			var clients []*modelClient
			for index := range clientCount {
				clients = append(clients, m.startClient(3*modelCapacity/float64(clientCount), time.Duration(5+5*(index%2))*time.Millisecond))
				m.Advance(2 * time.Second / time.Duration(clientCount))
			}
			m.Advance(2 * modelTimeout)
			for _, c := range clients {
				c.senderCounts = senderCounts{}
			}
			for range 10 * measuredSeconds {
				m.Advance(time.Second / 10)
				require.Less(t, m.busyUntil-m.Now(), 3*minTargetLatency)
			}
			var completed []int
			total := 0
			for _, c := range clients {
				completed, total = append(completed, c.completed), total+c.completed
			}
			require.InEpsilon(t, measuredSeconds*modelCapacity, total, 0.02)
			require.Less(t, slices.Max(completed), 2*slices.Min(completed))
		})
	}
}

func TestLatencyWithoutLoadDelaysNoTxn(t *testing.T) {
	t.Run("distant cluster", func(t *testing.T) {
		m := newClusterModel()
		c := m.startClient(0.5*modelCapacity, 400*time.Millisecond)
		m.Advance(10 * time.Second)
		c.senderCounts = senderCounts{}
		m.Advance(2 * time.Second)
		require.Zero(t, c.waited+c.refused)
	})
	t.Run("slow client of a busy cluster", func(t *testing.T) {
		m := newClusterModel()
		m.startClient(0.6*modelCapacity, time.Millisecond)
		c := m.startClient(0.3*modelCapacity, time.Millisecond)
		c.window.SetDirect(true)
		m.Advance(time.Second)
		c.latency = 200 * time.Millisecond
		m.Advance(5 * time.Second)
		c.waited = 0
		m.Advance(2 * time.Second)
		require.Zero(t, c.waited+c.refused)
	})
	t.Run("slow disks", func(t *testing.T) {
		m := newClusterModel()
		c := m.startClient(txnsPerNode, time.Millisecond)
		m.Advance(4 * time.Second)
		c.latency = 600 * time.Millisecond
		m.Advance(10 * time.Second)
		require.Zero(t, c.waited)
	})
}

func TestMinorityOfSlowStepsLowersNoLimit(t *testing.T) {
	scheduler := eventloop.NewScheduler(1)
	w := NewClientWindow(scheduler, 1)
	for w.IsOpen() {
		w.Enter()
	}
	scheduler.Advance(time.Minute)
	w.activeLimit.roundStart = time.Minute
	w.RecordStep(0)
	for range 4 {
		w.RecordStep(time.Minute)
	}
	scheduler.Advance(minTargetLatency)
	w.RecordStep(scheduler.Now())
	require.Greater(t, w.limit, float64(initialTxnLimit))
}

func TestStalledWindowGrowsUnlessTheOracleIsAwaited(t *testing.T) {
	scheduler, hasStarted := eventloop.NewScheduler(1), false
	w := NewClientWindow(scheduler, 1)
	w.BeginStep()
	w.BeginOracleRequest()
	for w.IsOpen() {
		w.Enter()
	}
	w.Wait(0, func(failure *wire.Error) { hasStarted = failure == nil })
	scheduler.Advance(5 * stallTimeout)
	require.False(t, hasStarted)
	w.EndOracleRequest(scheduler.Now(), nil)
	w.RecordStep(0) // The slow steps of a long transaction are no progress for the waiters.
	scheduler.Advance(stallTimeout)
	require.True(t, hasStarted)
}

func TestBlockedStepsStopNoNewTxnForLong(t *testing.T) {
	scheduler, hasStarted := eventloop.NewScheduler(1), false
	w := NewClientWindow(scheduler, 4)
	for range 10_000 {
		w.Enter()
		w.BeginStep()
	}
	w.SetLimit(1)
	w.Wait(0, func(failure *wire.Error) { hasStarted = failure == nil })
	scheduler.Advance(2 * time.Second)
	require.True(t, hasStarted)
}

func TestClientWithASmallShareIsNotStarvedByBusyOnes(t *testing.T) {
	const busyCount, smallRate = 4, modelCapacity / 100
	m := newClusterModel()
	for range busyCount {
		m.startClient(3*modelCapacity/busyCount, 5*time.Millisecond)
	}
	m.Advance(modelTimeout)
	c := m.startClient(smallRate, 5*time.Millisecond)
	m.Advance(modelTimeout)
	c.senderCounts = senderCounts{}
	m.Advance(5 * time.Second)
	require.Zero(t, c.refused)
	require.InEpsilon(t, 5*smallRate, c.completed, 0.15) // The arrivals are random.
}
