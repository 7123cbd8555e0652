package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

type fixedBacklog int

func (b fixedBacklog) CountBackloggedPeers() int { return int(b) }

// setBacklog gives node a backlog for peerCount peers, and the delay of a full link unless that is 0.
func (n *testNode) setBacklog(peerCount int) {
	n.config.Sender, n.sendDelay = fixedBacklog(peerCount), time.Millisecond
	if peerCount > 0 {
		n.sendDelay = 90 * time.Millisecond
	}
}

func requireConditions(t *testing.T, nodes []*testNode, expected ...wire.HealthCondition) {
	t.Helper()
	for _, node := range nodes {
		require.Equal(t, expected, listConditions(node))
	}
}

func TestBacklogOfOneNodeMakesItSlowOnlyIfItLasts(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].setBacklog(2)
	scheduler.Advance((maxLoneBacklogTicks - 1) * testInterval)
	requireConditions(t, nodes, normal, normal, normal)
	scheduler.Advance(3 * time.Second)
	requireConditions(t, nodes, slow, normal, normal)
}

func TestBacklogMakesNoNodeSlowAfterAPeerHasSaturated(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[1].setBacklog(2)
	scheduler.Advance(time.Second)
	nodes[1].setBacklog(0)
	nodes[0].setBacklog(2)
	scheduler.Advance(30 * time.Second)
	requireConditions(t, nodes, normal, normal, normal)
}

func TestBacklogsForOneSlowReceiverDoNotExcuseIt(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].setBacklog(2)
	nodes[1].config.Sender, nodes[2].config.Sender = fixedBacklog(1), fixedBacklog(1)
	scheduler.Advance(15 * time.Second)
	require.Equal(t, slow, nodes[1].GetCondition(0))
}

func TestBacklogDoesNotExcuseASlowDisk(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].setBacklog(2)
	nodes[0].syncDelay = 90 * time.Millisecond
	scheduler.Advance(3 * time.Second)
	requireConditions(t, nodes, slow, normal, normal)
}

func TestOneLargeEntryMayTakeLongerThanALoneBacklog(t *testing.T) {
	scheduler, nodes := startNodes()
	nodes[0].meters[0].RecordBulkLoad()
	nodes[0].setBacklog(2)
	scheduler.Advance(25 * time.Second)
	requireConditions(t, nodes, normal, normal, normal)
}
