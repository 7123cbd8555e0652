package health

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

const (
	testInterval = 100 * time.Millisecond

	normal   = wire.HealthCondition_HEALTH_NORMAL
	cooldown = wire.HealthCondition_HEALTH_COOLDOWN
	slow     = wire.HealthCondition_HEALTH_SLOW
)

// testNode starts a sync at each tick, unless one is in progress or syncDelay is 0.
type testNode struct {
	*Monitor
	syncDelay, sendDelay time.Duration
	leaderCount          int
	isDisconnected       bool
}

// startNodes starts three nodes, whose IDs are their indexes.
func startNodes() (*eventloop.Scheduler, []*testNode) {
	scheduler, nodes := eventloop.NewScheduler(1), make([]*testNode, 3)
	for id := range uint32(len(nodes)) {
		node := &testNode{syncDelay: time.Millisecond, sendDelay: time.Millisecond}
		node.Monitor = NewMonitor(Config{
			NodeID: id, Loop: scheduler, Interval: testInterval, Logger: slog.New(slog.DiscardHandler),
			SendProbe: func(to uint32, probe *wire.HealthProbe) {
				if !node.isDisconnected && !nodes[to].isDisconnected {
					scheduler.After(node.sendDelay, func() { nodes[to].HandleProbe(id, probe) })
				}
			},
		})
		node.SetPeers([]uint32{(id + 1) % 3, (id + 2) % 3})
		meter := node.AddLoop(scheduler)
		var tick func()
		tick = func() {
			meter.RecordTick(scheduler.Now(), node.leaderCount)
			if node.syncDelay > 0 && len(meter.syncStarts) == 0 {
				meter.BeginSync()
				scheduler.After(node.syncDelay, meter.EndSync)
			}
			node.Tick()
			scheduler.After(testInterval, tick)
		}
		scheduler.After(time.Duration(id)*testInterval/3, tick)
		nodes[id] = node
	}
	scheduler.Advance(time.Second)
	return scheduler, nodes
}

// listConditions returns the conditions of all nodes according to observer.
func listConditions(observer *testNode) []wire.HealthCondition {
	return []wire.HealthCondition{observer.GetCondition(0), observer.GetCondition(1), observer.GetCondition(2)}
}

func TestSyncDelaysAreComparedWithPeers(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		syncDelays []time.Duration
		expected   []wire.HealthCondition
	}{
		"one slow":            {[]time.Duration{50 * ms, ms, ms}, []wire.HealthCondition{slow, normal, normal}},
		"one hung":            {[]time.Duration{time.Hour, 90 * ms, 90 * ms}, []wire.HealthCondition{slow, normal, normal}},
		"two slow":            {[]time.Duration{50 * ms, 50 * ms, ms}, []wire.HealthCondition{slow, slow, normal}},
		"all slow":            {[]time.Duration{390 * ms, 200 * ms, 200 * ms}, []wire.HealthCondition{normal, normal, normal}},
		"negligible delay":    {[]time.Duration{15 * ms, ms, ms}, []wire.HealthCondition{normal, normal, normal}},
		"beside an idle peer": {[]time.Duration{50 * ms, 50 * ms, 0}, []wire.HealthCondition{normal, normal, normal}},
	} {
		scheduler, nodes := startNodes()
		for index, node := range nodes {
			node.syncDelay = 0
			scheduler.After(3*time.Second, func() { node.syncDelay = test.syncDelays[index] })
		}
		scheduler.Advance(6 * time.Second)
		for _, node := range nodes {
			require.Equal(t, test.expected, listConditions(node), name)
		}
	}
}

func TestQueueingOnPeersRaisesTheThreshold(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].syncDelay = 90 * time.Millisecond
	for range 100 {
		nodes[1].meters[0].RecordQueueing(time.Second)
		nodes[2].meters[0].RecordQueueing(50 * time.Millisecond)
		scheduler.Advance(testInterval)
	}
	require.Equal(t, []wire.HealthCondition{normal, normal, normal}, listConditions(nodes[0]))
}

func TestBulkLoadExcusesAllButAStall(t *testing.T) {
	for syncDelay, expected := range map[time.Duration]wire.HealthCondition{500 * time.Millisecond: normal, time.Hour: slow} {
		scheduler, nodes := startNodes()
		nodes[0].syncDelay = syncDelay
		for range 100 {
			nodes[0].meters[0].RecordBulkLoad()
			scheduler.Advance(testInterval)
		}
		require.Equal(t, expected, nodes[1].GetCondition(0))
	}
}

func TestSingleStallIsTolerated(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].syncDelay = 390 * time.Millisecond
	scheduler.Advance(2 * testInterval)
	nodes[0].syncDelay = time.Millisecond
	scheduler.Advance(time.Second)
	require.Equal(t, normal, nodes[0].GetHealth().Condition)
}

func TestRecurringStallsCauseCooldown(t *testing.T) {
	scheduler, nodes := startNodes()
	for range toleratedIntervalCount + 1 {
		require.Equal(t, normal, nodes[0].GetHealth().Condition)
		nodes[0].syncDelay = 90 * time.Millisecond
		scheduler.Advance(testInterval)
		nodes[0].syncDelay = time.Millisecond
		scheduler.Advance(3*time.Second - testInterval)
	}
	require.Equal(t, []wire.HealthCondition{cooldown, normal, normal}, listConditions(nodes[1]))
}

func TestSlowNetworkIsAttributedToOneEnd(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[1].sendDelay = 79 * time.Millisecond
	scheduler.Advance(time.Second)
	for _, node := range nodes {
		require.Equal(t, []wire.HealthCondition{normal, slow, normal}, listConditions(node))
	}
	require.Equal(t, "is slow (network): round trips to most of its peers took 80ms, against a reference of 2ms from its peers", DescribeHealth(nodes[1].GetHealth()))
	require.Empty(t, DescribeHealth(nodes[0].GetHealth()))
}

func TestUnreachablePeerHasCooldownUnlessItRestarted(t *testing.T) {
	for isRestarted, expected := range map[bool]wire.HealthCondition{false: cooldown, true: normal} {
		scheduler, nodes := startNodes()
		nodes[2].isDisconnected = true
		scheduler.Advance(600 * time.Millisecond)
		require.Equal(t, []wire.HealthCondition{normal, normal, slow}, listConditions(nodes[0]))
		if nodes[2].isDisconnected = false; isRestarted {
			nodes[2].runID++
		}
		scheduler.Advance(time.Second)
		require.Equal(t, []wire.HealthCondition{normal, normal, expected}, listConditions(nodes[0]))
	}
}

func TestCooldownDoublesAfterRelapse(t *testing.T) {
	var tracker conditionTracker
	measureCooldown := func() (tickCount int) {
		for tracker.getCondition() != slow {
			tracker.recordTick(time.Second, 0)
		}
		for ; tracker.getCondition() != normal; tickCount++ {
			tracker.recordTick(0, 0)
		}
		return tickCount
	}
	for _, expected := range []int{100, 200, 400, 800, 1600, 3200, 3200} {
		require.Equal(t, expected, measureCooldown())
	}
	for range maxCooldownTicks {
		tracker.recordTick(0, 0)
	}
	require.Equal(t, minCooldownTicks, measureCooldown())
}

func TestLeaderIsComparedWithLeaders(t *testing.T) {
	scheduler, nodes := startNodes()
	for _, leader := range nodes[:2] {
		leader.leaderCount, leader.syncDelay = 1, 50*time.Millisecond
	}
	scheduler.Advance(5 * time.Second)
	require.Equal(t, []wire.HealthCondition{normal, normal, normal}, listConditions(nodes[2]))
	nodes[2].leaderCount = 1
	scheduler.Advance(time.Second)
	require.Equal(t, []wire.HealthCondition{slow, slow, normal}, listConditions(nodes[2]))
}

func TestLeaderInCooldownIsSlowOnlyAtALongerDelay(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].leaderCount = 1
	for _, step := range []struct {
		syncDelay time.Duration
		expected  wire.HealthCondition
	}{{50 * time.Millisecond, slow}, {time.Millisecond, cooldown}, {90 * time.Millisecond, cooldown}, {190 * time.Millisecond, slow}} {
		nodes[0].syncDelay = step.syncDelay
		scheduler.Advance(2500 * time.Millisecond)
		require.Equal(t, step.expected, nodes[1].GetCondition(0), "sync delay %v", step.syncDelay)
	}
}

// A record takes one or two of the log's groups, so equal disks differ by up to speedFactor.
func TestSyncsThatOutlastTheWindowAreComparedWhole(t *testing.T) {
	scheduler, nodes := startNodes()
	for _, node := range nodes {
		node.syncDelay = 3500 * time.Millisecond
	}
	scheduler.Advance(time.Minute)
	nodes[0].syncDelay = 6 * time.Second
	for range 1000 {
		scheduler.Advance(testInterval)
		require.Equal(t, normal, nodes[0].GetCondition(0), "at %v", scheduler.Now())
	}
}
