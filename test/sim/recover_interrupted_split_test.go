package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

var splitRecoverSeedCount = flag.Uint64("split-recover-seeds", 16,
	"number of seeds of the tests that interrupt a recovery during a split")

// splitRecovery is a cluster that splits shards under load.
type splitRecovery struct {
	*simulation
	t       *testing.T
	oldKeys [][]byte // They precede all faults by seconds.
	written *ledger
}

func runSplitRecoverySeeds(t *testing.T, script func(r *splitRecovery)) {
	for seed := range *splitRecoverSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var logOutput io.Writer
			if *logsRecoverSeeds {
				logOutput = os.Stdout
			}
			require.NoError(t, newSimulation(seed, logOutput).runScript(func(s *simulation) error {
				s.settings.startsWithTwoNodes, s.settings.nodeCount, s.settings.replaceAfter = false, 3, time.Hour
				s.settings.reportInterval, s.settings.versionRetention = time.Second, 10*time.Second
				s.settings.outcomeRetention = time.Hour
				require.NoError(t, s.createCluster())
				require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
				r := &splitRecovery{simulation: s, t: t, oldKeys: makeNumberedKeys("key", 300), written: new(ledger)}
				s.putKeys(t, r.oldKeys, 0)
				s.scheduler.Advance(5 * time.Second)
				script(r)
				return nil
			}))
		})
	}
}

// startSplits returns at a random step of three splits, with a writer running.
func (r *splitRecovery) startSplits() {
	random, writer := r.scheduler.Rand(), r.startClient()
	writer.Post(func() { r.written.writeTxns(writer) })
	remainingStepCount, version := random.IntN(24), uint64(0)
	r.network.dropsFrame = func(_ link, frame *wire.Frame) bool {
		if request := getRequest(frame); request.GetImport() != nil || request.GetAdmin().GetCommitSplit() != nil {
			remainingStepCount--
		}
		return false
	}
	r.requestSplit(&wire.SplitShardsRequest{ShardCount: uint32(r.settings.shardCount + 3)})
	r.scheduler.AdvanceUntil(5*time.Second, func() bool {
		if current := r.machines[0].node.ClusterMap(); current.Version != version {
			version, remainingStepCount = current.Version, remainingStepCount-1
		}
		return remainingStepCount < 0
	})
	r.network.dropsFrame = nil
	r.scheduler.Advance(drawDuration(random, 200*time.Millisecond>>random.IntN(8)))
}

// interruptRecovery kills a run of the command at a random one of its requests.
func (r *splitRecovery) interruptRecovery(config generation.Config) {
	random, c := r.scheduler.Rand(), r.startClient()
	config.Loop, config.Router, config.Time = c, c.router, time.Unix(0, 0).Add(r.scheduler.Now())
	for _, m := range r.machines {
		if m.isLost {
			config.LostNodes = append(config.LostNodes, m.address)
		} else {
			c.router.SetClusterMap(m.node.ClusterMap())
		}
	}
	config.CurrentNodes = listAddresses(c.router.ClusterMap())
	remainingRequestCount, hasEnded := 4+random.IntN(8<<random.IntN(4)), false
	r.network.dropsFrame = func(route link, frame *wire.Frame) bool {
		if route.from != c.address {
			return false
		}
		remainingRequestCount -= len(frame.Requests)
		return remainingRequestCount < 0
	}
	c.Post(func() {
		generation.Recover(config, func(_ generation.Result, err error) {
			hasEnded = true
			require.NoError(r.t, err)
		})
	})
	require.True(r.t, r.scheduler.AdvanceUntil(time.Minute, func() bool { return hasEnded || remainingRequestCount < 0 }))
	c.kill(true)
	r.network.dropsFrame = nil
}

func (r *splitRecovery) loseMachines(lost ...*machine) {
	for _, m := range lost {
		m.crash()
		m.isLost = true
	}
	r.operator = r.startClient()
}

// finishSplits restores the redundancy, and waits for the splits and their purges.
func (r *splitRecovery) finishSplits(replacementCount int) {
	for range replacementCount {
		r.addMachine().start()
	}
	r.scheduler.Advance(3 * time.Second)
	r.written.isStopped = true
	require.NoError(r.t, r.waitUntil(recoveryTimeout, r.checkReplicas))
	r.scheduler.Advance(2 * r.settings.versionRetention)
	require.Equal(r.t, len(r.oldKeys), r.countKeys(r.t, r.oldKeys))
	require.Zero(r.t, r.coverage["log: invariant violation"])
}

// requireReportedLosses checks each transaction against the loss reports. layout is that after the
// recovery.
func (r *splitRecovery) requireReportedLosses(reports []*wire.LossReport, layout keyspace.Layout) {
	outcomes := make([]coordinator.Outcome, len(r.written.txns))
	for index, txn := range r.written.txns {
		r.runUntilDone(func(done func()) {
			r.operator.coordinator.Abort(txn.id, nil, func(outcome coordinator.Outcome, err error) {
				outcomes[index] = outcome
				if outcome.State == coordinator.Pending {
					require.ErrorIs(r.t, err, coordinator.ErrTxnTooOld)
					require.NotEmpty(r.t, reports, "only a loss may hide the outcome of txn %+v", txn)
				}
				done()
			})
		})
	}
	isPresent, err := r.scanLedger()
	require.NoError(r.t, err)
	for index, txn := range r.written.txns {
		absentKeys := slices.DeleteFunc(slices.Clone(txn.keys), func(key string) bool { return isPresent[key] })
		isListed := slices.ContainsFunc(reports, func(report *wire.LossReport) bool {
			return report.IsIncomplete || slices.ContainsFunc(report.PartialTxns, func(partial *wire.PartialTxn) bool {
				return partial.StartTs == txn.id.StartTS
			})
		})
		label := fmt.Sprintf("txn %+v (%v) has the outcome %+v, and lacks %v; reports: %v", txn, txn.err, outcomes[index], absentKeys, reports)
		switch {
		case outcomes[index].State == coordinator.Aborted, txn.err != nil && !errors.Is(txn.err, coordinator.ErrOutcomeUnknown):
			// A report admits that a deposed leader's commit in its range may be applied.
			isAdmitted := isLossReported(reports, layout.At(txn.id.StartTS).LocateKey(txn.id.Primary), txn.id.StartTS)
			require.True(r.t, len(absentKeys) == len(txn.keys) || isAdmitted, label)
			require.Zero(r.t, txn.commitTS, label)
		case outcomes[index].State == coordinator.Committed, len(absentKeys) < len(txn.keys):
			require.True(r.t, len(absentKeys) == 0 || isListed, label)
		}
		for _, key := range absentKeys {
			require.True(r.t, txn.commitTS == 0 || isLossReported(reports, layout.LocateKey([]byte(key)), txn.commitTS), label)
		}
	}
}

// One node is lost, which is within the fault tolerance. So the survivors undo or complete each
// interrupted run by themselves, and no run needs an accepted loss.
func TestInterruptedRecoverDuringASplitLosesNothing(t *testing.T) {
	runSplitRecoverySeeds(t, func(r *splitRecovery) {
		random := r.scheduler.Rand()
		r.startSplits()
		r.loseMachines(drawOne(random, r.machines))
		for range 1 + random.IntN(2) {
			r.interruptRecovery(generation.Config{})
			r.scheduler.Advance(drawDuration(random, 2*time.Second>>random.IntN(10)))
		}
		if random.IntN(2) == 0 {
			isTakenOver := func() bool {
				return r.countFrozenNodes() == 0 && !slices.ContainsFunc(r.machines, func(m *machine) bool {
					return !m.isLost && m.node.ClusterMap().PendingRecovery != nil
				})
			}
			require.True(r.t, r.scheduler.AdvanceUntil(2*time.Minute, isTakenOver), r.describeReplicas())
		}
		require.NoError(r.t, r.startRecoverCommand(generation.Config{}).wait())
		r.finishSplits(1)
		r.requireReportedLosses(nil, keyspace.GetLayout(r.findCurrentMap()))
	})
}

// Each replica of the only survivor stops at its own point of the splits.
func TestInterruptedRecoverDuringASplitReportsEachLoss(t *testing.T) {
	runSplitRecoverySeeds(t, func(r *splitRecovery) {
		random, survivor := r.scheduler.Rand(), r.machines[0]
		r.startSplits()
		isLagging := make([]bool, r.settings.shardCount+4)
		r.network.dropsFrame = func(route link, frame *wire.Frame) bool {
			return len(frame.RaftMessages) > 0 && isLagging[frame.RaftMessages[0].Group] &&
				(route.from == survivor.address || route.to == survivor.address)
		}
		for range len(isLagging) {
			isLagging[random.IntN(len(isLagging))] = true
			r.scheduler.Advance(drawDuration(random, 2*time.Second>>random.IntN(8)))
		}
		r.loseMachines(r.machines[1:]...)
		r.scheduler.Advance(time.Second)
		config := generation.Config{AcceptsDataLoss: true, AreLostDisksDestroyed: true}
		for range 1 + random.IntN(2) {
			r.interruptRecovery(config)
			r.scheduler.Advance(drawDuration(random, 30*time.Second>>random.IntN(14)))
		}
		require.NoError(r.t, r.startRecoverCommand(config).wait())
		layout := keyspace.GetLayout(survivor.node.ClusterMap())
		r.finishSplits(2)
		response, err := r.callNode("", &wire.AdminRequest{Body: &wire.AdminRequest_GetClusterStatus{GetClusterStatus: new(wire.GetClusterStatusRequest)}})
		require.NoError(r.t, err)
		r.requireReportedLosses(response.GetClusterStatus().Losses, layout)
	})
}
