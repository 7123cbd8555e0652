package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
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

// repeatRecovery returns an error if the cluster needs another recovery, which it then runs.
func (c *cluster) repeatRecovery(lostNumbers ...int) error {
	c.scheduler.Advance(10 * time.Second)
	if c.recoverWithLoss(lostNumbers...).IsNeeded {
		return errors.New("the cluster has needed another recovery after the restart of an only voter")
	}
	return nil
}

func TestOnlySurvivingReplicaResumesAfterARestartBesideAnotherNode(t *testing.T) {
	for _, restartedNumbers := range [][]int{{1}, {2}, {1, 2}} {
		t.Run(fmt.Sprint(restartedNumbers), func(t *testing.T) {
			c := recoverBesideAnEmptyNode(t)
			for _, number := range restartedNumbers {
				c.restartNode(number)
			}
			if violation := c.repeatRecovery(3); slices.Contains(restartedNumbers, 1) {
				knownbug.Expect(t, violation)
			} else {
				require.NoError(t, violation)
			}
			require.Equal(t, "old", c.readValue())
			c.writeValue("later")
		})
	}
}

func TestCopyOfTheOnlySurvivingReplicaServesNothing(t *testing.T) {
	c := recoverBesideAnEmptyNode(t)
	staleCopy := c.copyDisk(1)
	c.writeValue("later")
	read := &wire.Request{Group: 1, Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: c.getTimestamp(), Keys: [][]byte{c.findKey(1)}}}}
	c.stopNode(1)
	require.NoError(t, c.startNode(1, staleCopy))
	c.scheduler.Advance(time.Minute)
	require.False(t, c.tryWriteValue("forked"))
	require.NotNil(t, c.awaitResponse(func(done func(*wire.Response)) { c.client.Call(read, time.Second, done) }).Error)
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

// Either node restarts at each step of the recovery.
func TestRecoverBesideAnEmptyNodeOutlastsARestart(t *testing.T) {
	var violation error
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
				if number == 1 && errors.Is(err, errRunCancelled) {
					violation = fmt.Errorf("the only voter has restarted after %v: %w", delay, err)
				} else {
					require.NotErrorIs(t, err, errRunCancelled, "node %d has restarted after %v", number, delay)
				}
				c.recoverWithLoss(3)
			}
			if err := c.repeatRecovery(3); number == 1 {
				violation = cmp.Or(violation, err)
			} else {
				require.NoError(t, err, "node 2 has restarted after %v", delay)
			}
			require.Equal(t, "old", c.readValue(), "node %d has restarted after %v", number, delay)
		}
	}
	knownbug.Expect(t, violation)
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
	knownbug.Expect(t, c.repeatRecovery(lostNumbers...))
	require.Equal(t, "later", c.readValue())
}
