package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestReadBehindALockIsReportedOnce(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	require.Empty(t, h.sendLockedRead("waiter", 0))
	h.loop.Advance(lockWaitReportDelay - 1)
	require.Empty(t, h.lockWaitLabels)
	h.loop.Advance(4 * lockWaitReportDelay)
	require.Equal(t, []string{"waiter"}, h.lockWaitLabels)
	require.Contains(t, h.sendAbort(holderStartTS), "waiter: absent")
}

func TestPrewriteIsReportedOnlyBehindALastingLock(t *testing.T) {
	for name, scenario := range map[string]struct {
		lockAge, primaryLatency time.Duration
		expectedLabels          []string
	}{
		"new lock":                    {0, 0, nil},
		"lasting lock":                {time.Second, 0, []string{"waiter"}},
		"slow commit in an overload":  {3 * time.Second, time.Second, nil},
		"lasting lock in an overload": {4 * time.Second, time.Second, []string{"waiter"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newBudgetHarness(t)
			require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
			h.loop.Advance(scenario.lockAge)
			h.leader.leader.resolver.RecordLatency(scenario.primaryLatency)
			prewrite := newPutPrewrite(holderStartTS, 1)
			prewrite.StartTs++
			require.Empty(t, h.exchangeRequest("waiter", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}}))
			h.loop.Advance(rpc.MaxWait)
			require.Equal(t, scenario.expectedLabels, h.lockWaitLabels)
		})
	}
}

// The lock is 1 s old, but its Finalize is only unapplied, so the validation waits for a commit in progress.
func TestValidationBehindAReleasedLockIsNotReported(t *testing.T) {
	h := newBudgetHarness(t)
	prewrite := newPutPrewrite(holderStartTS, 1)
	prewrite.Primary = []byte(remoteTag)
	require.Contains(t, h.exchangeRequest("holder", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}})[0], "prepared")
	h.loop.Advance(time.Second)
	h.isPaused = true
	finalize := newFinalize(prewrite, wire.TxnState_COMMITTED)
	finalize.DecisionProof = h.signer.SignDecision(describeFinalize(finalize, prewrite.Participants))
	h.exchangeRequest("finalize", &wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}})
	holder := h.leader.locks.GetTxn(holderStartTS)
	require.NotNil(t, holder.Release())

	validate := &wire.ValidateRequest{StartTs: holderStartTS - 1, CommitTs: finalize.CommitTs + 1, Keys: [][]byte{prewrite.Mutations[0].Key}}
	require.Empty(t, h.exchangeRequest("waiter", &wire.Request{Body: &wire.Request_Validate{Validate: validate}}))
	require.Len(t, holder.Leader.waiters, 1)
	h.loop.Advance(4 * lockWaitReportDelay)
	require.Empty(t, h.lockWaitLabels)
}

func TestDroppedWaiterIsReportedOnce(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	h.sendLockWaiters()
	h.loop.Advance(4 * lockWaitReportDelay)
	require.Len(t, h.lockWaitLabels, lockWaiterCount/2, "the reads")

	h = newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	h.loop.Advance(time.Second)
	h.sendLockWaiters()
	h.loop.Advance(2 * rpc.MaxWait)
	require.Len(t, h.lockWaitLabels, lockWaiterCount, "the reads and the prewrites")
}

func TestLockWaitIsNotReportedFromVersion6(t *testing.T) {
	h := newBudgetHarness(t)
	h.leader.SetClusterVersion(clusterversion.Version6)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	require.Empty(t, h.sendLockedRead("waiter", 0))
	h.loop.Advance(4 * lockWaitReportDelay)
	require.Empty(t, h.lockWaitLabels)
}
