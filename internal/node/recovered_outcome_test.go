package node

import (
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

// outcomeCluster has 3 nodes and 3 shards. The primary of each transaction is the key of shard 1.
type outcomeCluster struct {
	*cluster
	signer      proof.Signer
	coordinator *coordinator.Coordinator
}

func startOutcomeCluster(t *testing.T) *outcomeCluster {
	c := new(outcomeCluster)
	c.cluster = startCluster(t, 3, 3, Config{ProofKey: c.signer.GetOrCreateKey()})
	c.coordinator = coordinator.New(coordinator.Config{Loop: c.scheduler, Router: c.client, ShardCount: 3, ClusterTag: coordinator.NewClusterTag("test")})
	c.scheduler.Advance(15 * time.Second)
	return c
}

func (c *outcomeCluster) createTxnID() coordinator.TxnID {
	return coordinator.TxnID{StartTS: c.getTimestamp(), Primary: c.findKey(1), Cluster: coordinator.NewClusterTag("test")}
}

// forceElections recovers node 1, which has all entries, and returns once every shard has announced its epoch.
func (c *outcomeCluster) forceElections() {
	c.scheduler.Advance(time.Second)
	c.stopNode(3)
	c.stopNode(2)
	require.NoError(c.t, c.startNode(2, nil))
	c.scheduler.Advance(5 * time.Second)
	c.recoverNode(1, uint64(c.scheduler.Now().Milliseconds()))
	c.scheduler.Advance(8 * time.Second)
}

// commitOnShard2 leaves the state after a loss of the primary record of a transaction that shard 2 has committed.
func (c *outcomeCluster) commitOnShard2(id coordinator.TxnID, participants ...keyspace.GroupID) {
	require.Nil(c.t, c.prewriteValue(2, id.StartTS, "first", participants...))
	finalize := &wire.FinalizeRequest{StartTs: id.StartTS, Primary: id.Primary, State: wire.TxnState_COMMITTED, CommitTs: c.getTimestamp()}
	finalize.DecisionProof = c.signer.SignDecision(proof.NewDecision(id.StartTS, txnstate.ID{Primary: id.Primary}.HashPrimary(), finalize.CommitTs, participants))
	require.Nil(c.t, c.callLeader(&wire.Request{Group: 2, Body: &wire.Request_Finalize{Finalize: finalize}}).Error)
}

func (c *outcomeCluster) awaitResult(start func(done func(error))) (result error) {
	isDone := false
	start(func(err error) { result, isDone = err, true })
	c.waitUntil(10*time.Millisecond, func() bool { return isDone })
	return result
}

func (c *outcomeCluster) abortByID(id coordinator.TxnID) error {
	return c.awaitResult(func(done func(error)) {
		c.coordinator.Abort(id, nil, func(_ coordinator.Outcome, err error) { done(err) })
	})
}

// commitResumed commits a put to the key of each of shards, as the gateway does.
func (c *outcomeCluster) commitResumed(id coordinator.TxnID, shards ...keyspace.GroupID) error {
	var txn *coordinator.Txn
	require.NoError(c.t, c.awaitResult(func(done func(error)) {
		txn = c.coordinator.Resume(id, coordinator.ReadSet{}, coordinator.Options{}, done)
	}))
	for _, shard := range shards {
		require.NoError(c.t, txn.Put(c.findKey(shard), []byte("second")))
	}
	return c.awaitResult(func(done func(error)) { txn.Commit(done) })
}

func (c *outcomeCluster) inspectLock(shard keyspace.GroupID, id coordinator.TxnID) *wire.TxnStatus {
	body := &wire.InspectLockRequest{StartTs: id.StartTS, Primary: id.Primary}
	return c.callLeader(&wire.Request{Group: shard, Body: &wire.Request_InspectLock{InspectLock: body}}).GetStatus()
}

// The transactions have reached no shard, and the forced elections have discarded nothing.
func TestAbortByIDHasAnOutcomeAfterALosslessRecovery(t *testing.T) {
	for _, delaysFence := range []bool{false, true} {
		c := startOutcomeCluster(t)
		abortedID, repeatedID, committedID := c.createTxnID(), c.createTxnID(), c.createTxnID()
		c.commitOnShard2(committedID, 1, 2)
		c.dropsRequest = func(request *wire.Request) bool { return delaysFence && request.GetFence() != nil }
		c.forceElections()
		c.scheduler.Advance(30 * time.Second)
		c.dropsRequest = nil
		c.scheduler.Advance(30 * time.Second)

		require.NoError(t, c.abortByID(abortedID), "delaysFence=%v", delaysFence)
		err := c.commitResumed(repeatedID, 1, 2)
		require.ErrorIs(t, err, coordinator.ErrTxnTooOld)
		require.NotErrorIs(t, err, coordinator.ErrOutcomeUnknown)
		require.ErrorIs(t, c.abortByID(committedID), coordinator.ErrNotPrepared)
	}
}

// The horizon has passed the transaction before the outage, so no shard has kept a record of a commit.
func TestAbortOfAnExpiredTxnHasAnOutcomeAfterALosslessRecovery(t *testing.T) {
	c := startOutcomeCluster(t)
	id := c.createTxnID()
	c.getTimestamp()
	c.scheduler.Advance(30 * time.Second)
	c.forceElections()
	violation := c.abortByID(id)
	if violation != nil {
		require.ErrorIs(t, violation, coordinator.ErrNotPrepared)
	}
	knownbug.Expect(t, violation)
}

// The repetition omits shard 2. Without a delay, it is above the safe point.
func TestRepeatedCommitWithOtherMutationsDoesNotAbortALostCommit(t *testing.T) {
	for delay, shards := range map[time.Duration][]keyspace.GroupID{0: {1, 3}, 30 * time.Second: {1}} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startOutcomeCluster(t)
			id := c.createTxnID()
			c.commitOnShard2(id, 1, 2)
			require.Nil(t, c.callLeader(&wire.Request{Group: 3, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
				StartTs: c.getTimestamp(), Primary: c.findKey(3), Participants: []keyspace.GroupID{3}, OnePhase: true, TtlMs: 100,
				Mutations: []*wire.Mutation{{Key: c.findKey(3), Value: []byte("conflicting")}},
			}}}).Error)
			c.forceElections()
			c.scheduler.Advance(delay)

			require.ErrorIs(t, c.commitResumed(id, shards...), coordinator.ErrNotPrepared)
			require.ErrorIs(t, c.abortByID(id), coordinator.ErrNotPrepared)
		})
	}
}

// The locks have a TTL of 60 s, which the forced election has restarted.
func TestLockWhosePrimaryRecordIsLostEndsBeforeItsTTL(t *testing.T) {
	for _, expected := range []wire.TxnState{wire.TxnState_ABORTED, wire.TxnState_COMMITTED} {
		t.Run(expected.String(), func(t *testing.T) {
			c := startOutcomeCluster(t)
			id := c.createTxnID()
			require.Nil(t, c.prewriteValue(3, id.StartTS, "first", 1, 2, 3))
			if expected == wire.TxnState_COMMITTED {
				c.commitOnShard2(id, 1, 2, 3)
			}
			c.forceElections()
			c.scheduler.Advance(15 * time.Second)
			status := c.inspectLock(3, id)
			require.Equal(t, expected.String(), status.GetState().String(), "status %v", status)
		})
	}
}

// Shard 1 has committed the transaction, and shard 3 has lost its lock.
func TestPartlyAppliedTxnHasNoPendingCleanup(t *testing.T) {
	c := startOutcomeCluster(t)
	id := c.createTxnID()
	require.Nil(t, c.prewriteValue(1, id.StartTS, "first", 1, 3))
	prepared := coordinator.PreparedTxn{ID: id, CommitTS: c.commitPrimary(id, 1, 3).CommitTs, Participants: []keyspace.GroupID{1, 3}}
	c.forceElections()

	require.NoError(t, c.awaitResult(func(done func(error)) {
		c.coordinator.CommitPrepared(prepared, func(outcome coordinator.Outcome, err error) {
			require.Equal(t, coordinator.Outcome{State: coordinator.Committed, CommitTS: prepared.CommitTS}, outcome)
			done(err)
		})
	}))
	err := c.abortByID(id)
	require.ErrorIs(t, err, coordinator.ErrTxnCommitted)
	require.NotErrorIs(t, err, coordinator.ErrCleanupPending)
}
