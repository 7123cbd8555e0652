package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// loseLock removes the lock of startTS from shard 2 and announces a recovery fence, as a lossy forced election does.
func (c *cluster) loseLock(signer *proof.Signer, startTS keyspace.Timestamp) {
	finalize := &wire.FinalizeRequest{StartTs: startTS, Primary: c.findKey(1), State: wire.TxnState_ABORTED}
	finalize.DecisionProof = signer.SignDecision(proof.NewDecision(startTS, txnstate.ID{Primary: finalize.Primary}.HashPrimary(), 0, []keyspace.GroupID{1, 2, 3}))
	require.Nil(c.t, c.callLeader(&wire.Request{Group: 2, Body: &wire.Request_Finalize{Finalize: finalize}}).Error)
	require.Nil(c.t, c.callLeader(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: c.getTimestamp(), IsRecovery: true}}}).Error)
}

// The watermarks of shard 1 are expired throughout. Shard 2 confirms its lock and then loses it. Shard 3 confirms
// its lock after the first Commit has got BLOCKED, either before or after the loss.
func TestLockCheckUnderExpiredWatermarksDoesNotOutlastARecovery(t *testing.T) {
	for _, spansLoss := range []bool{false, true} {
		for _, missesFence := range []bool{false, true} {
			t.Run(fmt.Sprintf("spansLoss=%v missesFence=%v", spansLoss, missesFence), func(t *testing.T) {
				var signer proof.Signer
				c := startCluster(t, 12, 3, Config{ProofKey: signer.GetOrCreateKey()})
				groups := c.getNode(1).ClusterMap().Groups
				c.scheduler.Advance(5 * time.Second)
				startTS := c.getTimestamp()
				for _, shard := range []keyspace.GroupID{1, 2, 3} {
					require.Nil(t, c.prewriteValue(shard, startTS, "value", 1, 2, 3))
				}
				commit := c.newProvenCommit(&signer, startTS, c.getTimestamp())
				c.dropsRequest = func(request *wire.Request) bool {
					return request.GetAdmin().GetReport() != nil || missesFence && request.GetFence() != nil && request.Group == 1
				}
				c.scheduler.Advance(3 * time.Second)

				pauseDuration := time.Second
				if spansLoss {
					pauseDuration = 4 * time.Second
				}
				for _, nodeID := range groups[3].NodeIds {
					c.getNode(int(nodeID)).resumeAt = c.scheduler.Now() + pauseDuration
				}
				leaderID := c.getLeaderID(1)
				require.Equal(t, wire.ErrorCode_BLOCKED, c.callNode(leaderID, commit.CloneVT()).Error.GetCode())
				if !spansLoss {
					c.scheduler.Advance(pauseDuration)
				}
				c.loseLock(&signer, startTS)

				require.Equal(t, wire.TxnState_ABORTED.String(), c.callLeader(commit).GetStatus().GetState().String())
			})
		}
	}
}

func (c *cluster) getLeaderID(shard keyspace.GroupID) int {
	voter := c.getNode(int(c.getNode(1).ClusterMap().Groups[shard].NodeIds[0]))
	for _, replica := range voter.GetStatus().Report.Replicas {
		if replica.Status.Group == shard {
			return int(replica.Status.LeaderNodeId)
		}
	}
	return 0
}

// A lock check takes one round trip to the participant, and one for the confirmation of its leadership.
func TestConcurrentCommitsFinishAtARoundTripOfOneSecond(t *testing.T) {
	for _, dropsReports := range []bool{false, true} {
		t.Run(fmt.Sprint("dropsReports=", dropsReports), func(t *testing.T) {
			var signer proof.Signer
			c := startCluster(t, 9, 2, Config{ProofKey: signer.GetOrCreateKey()})
			for c.extraDelay < 500*time.Millisecond {
				c.extraDelay += 25 * time.Millisecond
				c.scheduler.Advance(3 * time.Second)
			}
			c.dropsRequest = func(request *wire.Request) bool { return dropsReports && request.GetAdmin().GetReport() != nil }
			runner := coordinator.New(coordinator.Config{Loop: c.scheduler, Router: c.client, ShardCount: 2, ClusterTag: coordinator.NewClusterTag("test")})
			const txnCount = 50
			var durations []time.Duration
			for index := range txnCount {
				startedAt := c.scheduler.Now()
				var txn *coordinator.Txn
				txn = runner.Begin(coordinator.Options{}, func(err error) {
					require.NoError(t, err)
					for _, shard := range []keyspace.GroupID{1, 2} {
						require.NoError(t, txn.Put(fmt.Appendf(nil, "{%s}%d", c.findKey(shard), index), nil))
					}
					txn.Commit(func(err error) {
						require.NoError(t, err)
						durations = append(durations, c.scheduler.Now()-startedAt)
					})
				})
				c.scheduler.Advance(130 * time.Millisecond)
			}
			c.waitUntil(100*time.Millisecond, func() bool { return len(durations) == txnCount })
			slices.Sort(durations)
			require.Less(t, durations[txnCount-1], 20*time.Second)
			t.Logf("median %v, maximum %v", durations[txnCount/2], durations[txnCount-1])
		})
	}
}

// The check ends after a Commit and its repetition have got BLOCKED, and is no longer valid when the next request arrives.
func TestLockCheckDecidesWithoutAParkedCommit(t *testing.T) {
	for _, sendsAbort := range []bool{false, true} {
		t.Run(fmt.Sprint("sendsAbort=", sendsAbort), func(t *testing.T) {
			var signer proof.Signer
			c := startCluster(t, 9, 2, Config{ProofKey: signer.GetOrCreateKey()})
			c.scheduler.Advance(5 * time.Second)
			startTS := c.getTimestamp()
			for _, shard := range []keyspace.GroupID{1, 2} {
				require.Nil(t, c.prewriteValue(shard, startTS, "value", 1, 2))
			}
			commit := c.newProvenCommit(&signer, startTS, c.getTimestamp())
			abort := &wire.Request{Group: 1, Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: startTS, Primary: c.findKey(1)}}}
			c.dropsRequest = func(request *wire.Request) bool { return request.GetAdmin().GetReport() != nil }
			c.scheduler.Advance(3 * time.Second)
			for _, nodeID := range c.getNode(1).ClusterMap().Groups[2].NodeIds {
				c.getNode(int(nodeID)).resumeAt = c.scheduler.Now() + 1500*time.Millisecond
			}
			for range 2 {
				require.Equal(t, wire.ErrorCode_BLOCKED, c.callNode(c.getLeaderID(1), commit.CloneVT()).Error.GetCode())
			}
			expectedState := wire.TxnState_COMMITTED
			if sendsAbort {
				expectedState = wire.TxnState_ABORTED
				require.Equal(t, expectedState.String(), c.callLeader(abort.CloneVT()).GetStatus().GetState().String())
			}
			c.scheduler.Advance(3 * time.Second)
			require.Equal(t, expectedState.String(), c.callLeader(abort).GetStatus().GetState().String())
		})
	}
}

// The two round trips of a lock check exceed the watermarks' TTL.
func TestCommitOfTwoShardsFinishesAtARoundTripAboveHalfTheWatermarksTTL(t *testing.T) {
	var signer proof.Signer
	c := startCluster(t, 9, 2, Config{ProofKey: signer.GetOrCreateKey()})
	for c.extraDelay < 650*time.Millisecond {
		c.extraDelay += 25 * time.Millisecond
		c.scheduler.Advance(3 * time.Second)
	}
	c.dropsRequest = func(request *wire.Request) bool { return request.GetAdmin().GetReport() != nil }
	runner := coordinator.New(coordinator.Config{Loop: c.scheduler, Router: c.client, ShardCount: 2, ClusterTag: coordinator.NewClusterTag("test")})
	violation := fmt.Errorf("the commit does not end within a minute at a round trip of %v", 2*c.extraDelay)
	var txn *coordinator.Txn
	txn = runner.Begin(coordinator.Options{}, func(err error) {
		require.NoError(t, err)
		for _, shard := range []keyspace.GroupID{1, 2} {
			require.NoError(t, txn.Put(c.findKey(shard), nil))
		}
		txn.Commit(func(err error) { violation = err })
	})
	c.scheduler.Advance(time.Minute)
	knownbug.Expect(t, violation)
}
