package settlement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// history is a cluster with its transactions and the reports of its recoveries.
type history struct {
	*cluster
	txns          []*testTxn
	partialTxns   map[keyspace.Timestamp]*wire.PartialTxn
	lostAfterTS   map[keyspace.GroupID]keyspace.Timestamp // From the first report after a loss of the shard.
	isLossy       map[keyspace.GroupID]bool
	lateShard     keyspace.GroupID   // 0, or the shard that was absent when the loss was accepted.
	isIncomplete  bool               // As in any report.
	refusedShards []keyspace.GroupID // The stale shards of the last audit, if it was refused.
	coverage      map[string]int
}

func newHistory(c *cluster, coverage map[string]int) *history {
	return &history{
		cluster: c, coverage: coverage, partialTxns: map[keyspace.Timestamp]*wire.PartialTxn{},
		lostAfterTS: map[keyspace.GroupID]keyspace.Timestamp{}, isLossy: map[keyspace.GroupID]bool{},
	}
}

// runLoad leaves its last transactions in progress. The safe point trails by 20 transactions.
func (h *history) runLoad(txnCount int) {
	for index := range txnCount {
		h.txns = append(h.txns, h.startTxn(1+h.loop.Rand().IntN(3)))
		h.loop.Advance(time.Millisecond)
		if index%10 == 0 && index >= 20 {
			watermarks := &wire.Watermarks{SafePoint: h.txns[len(h.txns)-20].startTS}
			watermarks.Horizon = watermarks.SafePoint
			for _, r := range h.replicas {
				watermarks.Horizon = min(watermarks.Horizon, r.Report().RecordFloor)
			}
			for _, r := range h.replicas {
				r.SetWatermarks(watermarks)
			}
		}
	}
}

// runRecovery begins a generation, and cancels its settlement after maxDuration.
func (h *history) runRecovery(lostCounts map[keyspace.GroupID]int, acceptsLoss bool, maxDuration time.Duration) {
	for shard := range lostCounts {
		h.isLossy[shard] = true
	}
	h.lossyShards = slices.Collect(maps.Keys(h.isLossy))
	s, deadline := h.beginGeneration(lostCounts), h.loop.Now()+maxDuration
	isDone := h.runSettlement(s, nil, func(report *wire.AuditReport) []keyspace.GroupID {
		require.Subset(h.t, slices.Collect(maps.Keys(h.isLossy)), report.StaleShards)
		require.Subset(h.t, report.StaleShards, h.refusedShards, "a refused loss must stay proven")
		if h.refusedShards = report.StaleShards; acceptsLoss {
			h.refusedShards = nil
		}
		h.isIncomplete = h.isIncomplete || report.IsIncomplete
		h.coverage["proven loss"] += len(report.StaleShards)
		for _, partial := range report.PartialTxns {
			if h.partialTxns[partial.StartTs] == nil {
				h.partialTxns[partial.StartTs] = partial
			}
		}
		for shard := range h.isLossy {
			if _, isReported := h.lostAfterTS[shard]; !isReported {
				h.lostAfterTS[shard] = report.LostAfterTs[shard-1]
			}
		}
		if acceptsLoss {
			return nil
		}
		return slices.Collect(maps.Keys(h.isLossy))
	})
	h.waitUntil(func() bool { return *isDone || h.loop.Now() >= deadline })
	s.Cancel()
}

// repeatAllRequests delivers a late copy of every request so far.
func (h *history) repeatAllRequests() {
	h.keepsRequests = false
	for _, request := range h.requests {
		h.Send(request)
	}
	h.loop.Advance(50 * time.Millisecond)
	h.keepsRequests = true
}

func (h *history) readKey(txn *testTxn, shard keyspace.GroupID, ts keyspace.Timestamp) *wire.Response {
	return h.callAndWait(&wire.Request{Group: shard, Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: ts, Keys: [][]byte{h.findKey(txn, shard)}}}})
}

func (h *history) abortTxn(txn *testTxn) *wire.Response {
	abort := &wire.AbortRequest{StartTs: txn.startTS, Primary: h.findKey(txn, txn.primaryShard)}
	return h.callAndWait(&wire.Request{Group: txn.primaryShard, Body: &wire.Request_Abort{Abort: abort}})
}

func (h *history) checkTxn(txn *testTxn) {
	lacking := slices.DeleteFunc(slices.Clone(txn.participants), func(shard keyspace.GroupID) bool {
		return h.readKey(txn, shard, h.takeTimestamp(0)).GetRead().Values[0].Found
	})
	response := h.abortTxn(txn)
	partial, state := h.partialTxns[txn.startTS], response.GetStatus().GetState()
	label := fmt.Sprintf("txn %+v is absent on shards %v, with response %v and report %v", txn, lacking, response, partial)
	if txn.isAcknowledged && !h.isLossy[txn.primaryShard] {
		require.Equal(h.t, wire.TxnState_COMMITTED, state, label)
	}
	switch state {
	case wire.TxnState_COMMITTED:
		if partial == nil && slices.Contains(txn.participants, h.lateShard) {
			require.True(h.t, h.isIncomplete, label) // Only lateShard may have known the commit.
		} else {
			require.ElementsMatch(h.t, lacking, partial.GetLostShards(), label)
		}
		for _, shard := range lacking {
			require.True(h.t, h.isLossy[shard], label)
			require.Greater(h.t, response.GetStatus().CommitTs, h.lostAfterTS[shard], label)
			h.coverage["partial"]++
		}
	case wire.TxnState_ABORTED:
		require.False(h.t, txn.isAcknowledged, label)
		require.Equal(h.t, txn.participants, lacking, label)
		require.Nil(h.t, partial, label)
		h.coverage["aborted"]++
	default:
		require.Equal(h.t, wire.ErrorCode_TXN_TOO_OLD, response.Error.GetCode(), label)
		require.True(h.t, h.isLossy[txn.primaryShard], label)
		require.True(h.t, h.isIncomplete || len(lacking) == len(txn.participants), label)
		h.coverage[fmt.Sprint("unknown, reported=", partial != nil)]++
	}
}

// Random shards lose the ends of their logs under load. Runs crash at random points, and may first refuse the loss.
func TestRandomRecoveriesReportEveryPartialTxn(t *testing.T) {
	coverage := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := newHistory(newCluster(t, seed, 4), coverage)
			random := h.loop.Rand()
			h.keepsRequests = true
			h.runLoad(60)
			lostCounts := map[keyspace.GroupID]int{}
			for _, index := range random.Perm(4)[:random.IntN(3)] {
				lostCounts[keyspace.GroupID(index+1)] = 1 + random.IntN(len(h.replicas[index].log))>>random.IntN(4)
			}
			for _, acceptsLoss := range []bool{false, true}[random.IntN(2):] {
				for range random.IntN(3) {
					h.runRecovery(lostCounts, acceptsLoss, time.Duration(random.IntN(30))*time.Millisecond)
					lostCounts = nil
					h.repeatAllRequests()
				}
				h.runRecovery(lostCounts, acceptsLoss, time.Minute)
				lostCounts = nil
				h.repeatAllRequests()
				h.checkOpenShardsCommit(acceptsLoss)
			}
			for _, r := range h.replicas {
				require.Zero(t, r.Report().LockCount)
				require.Zero(t, r.Report().InvariantViolations)
			}
			for _, txn := range h.txns {
				h.checkTxn(txn)
			}
			clear(h.isLossy)
			h.runRecovery(nil, false, time.Minute) // It must not find the accepted loss again.
		})
	}
	t.Log(coverage)
	for _, name := range []string{"proven loss", "partial", "aborted", "unknown, reported=true", "unknown, reported=false"} {
		require.NotZero(t, coverage[name], name)
	}
}

// Shard 4 takes no part in the first run, which may accept a loss of shard 1.
func TestAbsentShardStopsNoOtherAndIsSettledLater(t *testing.T) {
	for seed := range uint64(50) {
		h := newHistory(newCluster(t, seed, 4), map[string]int{})
		h.keepsRequests = true
		h.runLoad(60)
		lostCounts := map[keyspace.GroupID]int{}
		if h.absentShards = []keyspace.GroupID{4}; seed%2 == 0 {
			lostCounts[1] = 1 + h.loop.Rand().IntN(15)
		}
		h.runRecovery(lostCounts, true, time.Minute)
		h.repeatAllRequests()
		h.checkOpenShardsCommit(true)
		states := map[*testTxn]wire.TxnState{}
		for _, txn := range h.txns {
			states[txn] = h.abortTxn(txn).GetStatus().GetState()
		}
		h.absentShards, h.lateShard = nil, 4
		h.runRecovery(nil, true, time.Minute)
		for _, txn := range h.txns {
			h.checkTxn(txn)
			require.Contains(t, []wire.TxnState{wire.TxnState_NONE, h.abortTxn(txn).GetStatus().GetState()}, states[txn], "seed %d, txn %+v", seed, txn)
		}
	}
}

func (h *history) checkOpenShardsCommit(acceptsLoss bool) {
	h.runLoad(10)
	h.loop.Advance(100 * time.Millisecond)
	for _, txn := range h.txns[len(h.txns)-10:] {
		isClosed := !acceptsLoss && slices.ContainsFunc(txn.participants, func(shard keyspace.GroupID) bool { return h.isLossy[shard] })
		isClosed = isClosed || slices.ContainsFunc(txn.participants, func(shard keyspace.GroupID) bool { return slices.Contains(h.absentShards, shard) })
		require.Equal(h.t, !isClosed, txn.isAcknowledged, "txn %+v", txn)
	}
}

// Only its lock below the horizon shows that a shard is stale, and the refused run finalizes that lock.
func TestRefusedLossStaysProvenAfterItsLockIsFinalized(t *testing.T) {
	h := newHistory(newCluster(t, 1, 2), map[string]int{})
	setWatermarks := func(watermarks *wire.Watermarks) {
		for _, r := range h.replicas {
			r.SetWatermarks(watermarks)
		}
	}
	txn := h.startTxn(2)
	secondary := 3 - txn.primaryShard
	h.waitUntil(func() bool { return h.replicas[0].Report().LockCount+h.replicas[1].Report().LockCount == 2 })
	setWatermarks(&wire.Watermarks{SafePoint: txn.startTS + 1})
	h.loop.Advance(time.Millisecond)
	entryCount := len(h.replicas[secondary-1].log)
	h.loop.Advance(time.Second)
	setWatermarks(&wire.Watermarks{Horizon: txn.startTS + 1})
	h.loop.Advance(time.Second)

	h.runRecovery(map[keyspace.GroupID]int{secondary: len(h.replicas[secondary-1].log) - entryCount}, false, time.Minute)
	require.Equal(t, []keyspace.GroupID{secondary}, h.refusedShards)
	require.Zero(t, h.replicas[secondary-1].Report().LockCount)
	h.runRecovery(nil, false, time.Minute)
	require.True(t, h.replicas[secondary-1].Report().IsClosed)
	h.runRecovery(nil, true, time.Minute)
	h.checkTxn(txn)
}

func TestAuditOfAnEmptyShardListsEachTxnOnceAcrossPages(t *testing.T) {
	c := newCluster(t, 1, 64)
	var expected, visited []keyspace.Timestamp
	for range 300 {
		if txn := c.startTxn(32); txn.participants[0] == 1 {
			expected = append(expected, txn.startTS)
		}
		c.loop.Advance(time.Millisecond)
	}
	c.loop.Advance(time.Second)
	isDone := c.runSettlement(c.beginGeneration(map[keyspace.GroupID]int{1: len(c.replicas[0].log)}), func(partial *wire.PartialTxn) {
		require.Equal(t, []keyspace.GroupID{1}, partial.LostShards)
		visited = append(visited, partial.StartTs)
	}, func(report *wire.AuditReport) []keyspace.GroupID {
		require.Equal(t, []keyspace.GroupID{1}, report.StaleShards)
		require.EqualValues(t, len(expected), report.PartialTxnCount)
		return nil
	})
	c.waitUntil(func() bool { return *isDone })
	require.Greater(t, len(expected)*32/2, 2*batchRecordCount/64, "each shard needs several pages")
	require.Equal(t, expected, visited)
}

func TestRunOfAnEarlierGenerationFails(t *testing.T) {
	c := newCluster(t, 1, 2)
	earlier := c.beginGeneration(nil)
	c.beginGeneration(nil)
	var failure *wire.Error
	earlier.Seal(func(result *wire.Error) { failure = result })
	require.Equal(t, []keyspace.GroupID{1, 2}, earlier.ListPendingShards())
	c.loop.Advance(time.Second)
	require.Equal(t, wire.ErrorCode_CONFLICT, failure.GetCode())
}

// BenchmarkSettlement has transactions of 3 of 16 shards, none of whose records is collected. One core runs all shards.
func BenchmarkSettlement(b *testing.B) {
	for _, txnCount := range []int{10_000, 1_000_000} {
		for _, losesShard := range []bool{false, true} {
			b.Run(fmt.Sprintf("txns=%d/losesShard=%t", txnCount, losesShard), func(b *testing.B) {
				for range b.N {
					b.StopTimer()
					c := newCluster(b, 1, 16)
					for range txnCount {
						c.startTxn(3)
						c.loop.Advance(50 * time.Microsecond)
					}
					lostCounts := map[keyspace.GroupID]int{}
					if losesShard {
						lostCounts[1] = len(c.replicas[0].log)
					}
					s := c.beginGeneration(lostCounts)
					b.StartTimer()
					isDone := c.runSettlement(s, nil, func(report *wire.AuditReport) []keyspace.GroupID {
						b.ReportMetric(float64(report.PartialTxnCount), "partial-txns")
						return nil
					})
					c.waitUntil(func() bool { return *isDone })
				}
			})
		}
	}
}
