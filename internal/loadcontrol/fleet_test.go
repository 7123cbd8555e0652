package loadcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// A transaction in progress costs capacity for as long as it lasts, as its heartbeats and status queries do.
func TestFleetReturnsToItsLoadAfterAStall(t *testing.T) {
	const (
		nodeCount, clientCount = 128, 8
		offeredRate            = 0.7 * modelCapacity
		txnCost                = time.Second / modelCapacity
		// A sixteenth of a transaction's cost for each heartbeatPeriod of its latency.
		heartbeatPeriod, heartbeatCost = 250 * time.Millisecond, txnCost / 16
		measuredSeconds                = 5
	)
	m := newClusterModel()
	completedCounts, inFlightCount := make([]int, clientCount), 0
	var sendHeartbeats func()
	sendHeartbeats = func() {
		m.busyUntil = max(m.busyUntil, m.Now()) + time.Duration(inFlightCount)*heartbeatCost
		m.After(heartbeatPeriod, sendHeartbeats)
	}
	sendHeartbeats()
	for index := range clientCount {
		window, counts := NewClientWindow(m, nodeCount), new(senderCounts)
		window.SetDirect(true)
		counts.offerTxns(m, offeredRate/clientCount, window, func() {
			startedAt := m.Now()
			m.latestTS += keyspace.TimestampStep
			m.busyUntil = max(m.busyUntil, startedAt) + txnCost
			window.Enter()
			window.BeginStep()
			window.RecordTimestamp(m.latestTS)
			inFlightCount++
			m.After(m.busyUntil-startedAt+5*time.Millisecond, func() {
				inFlightCount--
				completedCounts[index]++
				window.RecordStep(startedAt)
				window.EndStep()
				window.Leave()
			})
		})
	}
	m.Advance(5 * time.Second)
	m.busyUntil = m.Now() + 3*time.Second
	m.Advance(time.Minute)

	clear(completedCounts)
	m.Advance(measuredSeconds * time.Second)
	for index, count := range completedCounts {
		require.InEpsilon(t, offeredRate/clientCount, count/measuredSeconds, 0.1, "client %d completes %d txn/s", index, count/measuredSeconds)
	}
	require.Less(t, m.busyUntil-m.Now(), minTargetLatency)
}

func TestLeaderChangesStarveNoClientOfASlowCluster(t *testing.T) {
	const rate, leaseSpan = 200, 1 << 32
	m := newClusterModel()
	c := m.startClient(rate, time.Millisecond)
	c.window.SetDirect(true)
	m.Advance(10 * time.Second)
	c.latency = 700 * time.Millisecond
	for second := range 30 {
		if second == 20 {
			c.senderCounts = senderCounts{}
		}
		m.latestTS += leaseSpan
		m.Advance(time.Second)
	}
	require.InEpsilon(t, rate, c.completed/10, 0.2, "the client completes %d txn/s", c.completed/10)
}
