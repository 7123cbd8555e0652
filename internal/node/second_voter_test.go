package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
)

// recoverBesideAnEmptyNode leaves node 1 with the only data and node 2 without any, and returns as soon as the recovery has ended.
func recoverBesideAnEmptyNode(t *testing.T) *cluster {
	c := startClusterWithLaggingNode(t)
	c.restartNode(1)
	c.startEmptyNode(2)
	c.scheduler.Advance(10 * time.Second)
	require.Equal(t, []keyspace.GroupID{1}, c.recoverWithLoss(3).LossyShards)
	return c
}

func TestOnlySurvivingReplicaResumesAfterARestartBesideAnotherNode(t *testing.T) {
	for _, restartedNumbers := range [][]int{{1}, {2}, {1, 2}} {
		t.Run(fmt.Sprint(restartedNumbers), func(t *testing.T) {
			c := recoverBesideAnEmptyNode(t)
			for _, number := range restartedNumbers {
				c.restartNode(number)
			}
			c.scheduler.Advance(10 * time.Second)
			require.Equal(t, "old", c.readValue())
			c.writeValue("later")
		})
	}
}

func TestCopyOfTheOnlySurvivingReplicaLosesNoLaterWrite(t *testing.T) {
	c := recoverBesideAnEmptyNode(t)
	staleCopy := c.copyDisk(1)
	c.writeValue("later")
	c.stopNode(1)
	require.NoError(t, c.startNode(1, staleCopy))
	c.scheduler.Advance(10 * time.Second)
	require.Equal(t, "later", c.readValue())
}

// No other node knows of the write, so neither the metadata group nor a learner could tell the copy from a current disk.
func TestCopyOfTheOnlySurvivingNodeServesNothing(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.restartNode(1)
	c.recoverWithLoss(2, 3)
	staleCopy := c.copyDisk(1)
	c.writeValue("later")
	c.stopNode(1)
	require.NoError(t, c.startNode(1, staleCopy))
	c.scheduler.Advance(time.Minute)
	require.False(t, c.tryWriteValue("forked"))
}

// Either node restarts at each step of the recovery, including the copy to the second voter.
func TestRecoverBesideAnEmptyNodeOutlastsARestart(t *testing.T) {
	for number := 1; number <= 2; number++ {
		for delay := networkDelay; ; delay += max(networkDelay, delay/4) {
			c := startClusterWithLaggingNode(t)
			c.restartNode(1)
			c.startEmptyNode(2)
			c.scheduler.Advance(10 * time.Second)
			run := c.startRecovery(c.confirmAllNodes(generation.Config{AcceptsDataLoss: true}), 3)
			if c.scheduler.Advance(delay); run.isDone {
				require.NoError(t, run.err)
				break
			}
			c.restartNode(number)
			if _, err := c.finishRecovery(run); err != nil {
				require.NotErrorIs(t, err, errRunCancelled, "node %d has restarted after %v", number, delay)
				c.recoverWithLoss(3)
			}
			c.scheduler.Advance(10 * time.Second)
			require.Equal(t, "old", c.readValue(), "node %d has restarted after %v", number, delay)
		}
	}
}

func TestGroupWithoutAnyReplicaResumesAfterARestart(t *testing.T) {
	c := startCluster(t, 5, 1, Config{})
	first, second, third := c.listShardMembers()
	lostNumbers := []int{first, second, third}
	for _, number := range lostNumbers {
		c.stopNode(number)
	}
	c.recoverWithLoss(lostNumbers...)
	c.writeValue("later")
	for number := 1; number <= 5; number++ {
		if !slices.Contains(lostNumbers, number) {
			c.restartNode(number)
		}
	}
	c.scheduler.Advance(10 * time.Second)
	require.Equal(t, "later", c.readValue())
}
