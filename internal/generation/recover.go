// Package generation recovers a cluster whose groups cannot elect leaders, by starting a new generation of all groups on the
// surviving nodes. It performs no I/O and runs on one event loop.
//
//  1. Inspect. Every node that is not lost describes its logs. Unless their plan provably loses no data, the run ends without a change.
//  2. Freeze. Every such node durably promises the generation and stops Raft, so no survivor acknowledges another entry of the
//     old one. The plan is made again. A node that has restarted since step 1 refuses, and the run withdraws its promises.
//  3. Start. Each node stores the new map and restarts its groups. It accepts only the run that has its latest promise.
//  4. Seal, audit and settle (package settlement). A shard of a new generation serves nothing until then.
//  5. Verify. While the shards serve, one copy of each group that has fewer than three is checked for damage (verification.go).
//
// A node drops the Raft messages of other generations, and exits if it learns of a generation that it has not promised.
//
// A run keeps no state that its successor needs, except the map's PendingRecovery. After a failure at any step, another run starts
// another generation, from logs that may belong to several. The terms order those logs as they do within a generation.
// A survivor takes over a run that has ended too early (takeover.go).
package generation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/settlement"
	"github.com/primakv/primakv/internal/wire"
)

// generationsPerSecond converts the operator's clock to a generation.
const generationsPerSecond = 100

// Config describes one run.
type Config struct {
	// GetVersionMismatch is that of transport.Pool. It may be nil.
	GetVersionMismatch func(address string) *clusterversion.MismatchError

	Loop eventloop.Loop
	// Router must have a cluster map and the rights of an administrator.
	Router *router.Router
	// LostNodes holds node IDs or advertised addresses. It may name nodes that are already removed.
	LostNodes []string
	// CurrentNodes names nodes likewise. The operator confirms that they were neither restored from a copy nor lost in an earlier
	// recovery, which a replica cannot know from its start until it is trusted. Evidence to the contrary prevails.
	CurrentNodes []string
	// AreLostDisksDestroyed is the operator's guarantee that no node runs or will start on a disk
	// that the run has not inspected.
	AreLostDisksDestroyed bool
	AcceptsDataLoss       bool
	// ClosesLossyShards continues after a possible loss, as after one that only the audit finds.
	ClosesLossyShards bool
	IsDryRun          bool
	// Time is the operator's clock. It only orders two recoveries that share no node.
	Time time.Time
	// VisitPartialTxn may be nil. It receives every partly applied transaction that the audit can identify.
	VisitPartialTxn func(*wire.PartialTxn)
}

// Result is what a run has done, or with IsDryRun would do.
type Result struct {
	IsNeeded     bool // False if no node is lost and all groups serve. The run then changes nothing.
	Generation   uint64
	RetiredNodes []*wire.Node
	LossyShards  []keyspace.GroupID // They may have lost acknowledged writes.
	Loss         *wire.LossReport   // nil unless the run has audited such shards.
	// UnverifiedShards have fewer than three readable copies, and none is verified: the run is dry, the nodes are of an earlier
	// release, or the run ends with a VerificationError. They may include the metadata group.
	UnverifiedShards []keyspace.GroupID
	Assumptions      Assumptions
	// MayLoseAccessChanges means that the metadata group may lack its latest changes of credentials,
	// quotas and revoked certificates.
	MayLoseAccessChanges bool
}

// Assumptions are the confirmations on which a Result rests, and which no node could verify.
type Assumptions struct {
	// CurrentNodes holds the addresses of those Config.CurrentNodes without which a shard would be
	// lossy, or a second cluster possible.
	CurrentNodes []string
	// HasInheritedConfirmation means that an interrupted run may have found a shard lossless only by
	// its own Config.CurrentNodes.
	HasInheritedConfirmation bool
	AreLostDisksDestroyed    bool
}

// Run is a recovery in progress.
type Run struct {
	config Config
	done   func(Result, error) // nil once the run has ended.
	result Result

	takeoverCount     uint32   // See wire.FreezeRequest.
	hasInspectedTwice bool     // See inspectAgain.
	hasFoundOpenShard bool     // Before the freeze. See buildStoredMap.
	confirmedNodeIDs  []uint32 // Of Config.CurrentNodes.
	rolledBackNodeIDs []uint32 // The GroupPlan.RolledBackNodeIDs of all groups, from the latest makePlan.

	newestMap        *wire.ClusterMap
	plannedFromMap   *wire.ClusterMap      // The newestMap of the latest makePlan.
	inspections      map[uint32]inspection // By node ID.
	damagedShards    []keyspace.GroupID    // See listDamagedShards.
	survivors        []*wire.Node
	pendingAddresses []string                // The nodes that have yet to answer the current step.
	plan             *Plan                   // nil until the start, or verifyEarlierRecovery.
	promise          *wire.GenerationPromise // nil until the freeze, and after its withdrawal.
	settlement       *settlement.Settlement  // nil until all survivors have started the generation.
	isSealing        bool                    // The settlement is in its first step.
	verification     *verification           // nil until the recovery is finished.
}

// Recover starts a run, which calls done once. It must be called on config.Loop.
func Recover(config Config, done func(Result, error)) *Run {
	r := &Run{config: config, done: done, newestMap: config.Router.ClusterMap(), inspections: map[uint32]inspection{}}
	r.inspect(r.continueWith(r.checkPlan))
	return r
}

// Cancel ends the run with cause, unless it has ended. The cluster may then need another run.
func (r *Run) Cancel(cause error) {
	if r.verification != nil {
		r.finishVerification(cause)
		return
	}
	if len(r.pendingAddresses) > 0 {
		cause = fmt.Errorf("waiting for %s: %w", strings.Join(r.pendingAddresses, ", "), cause)
	}
	if r.settlement != nil && r.done != nil {
		if pending := r.settlement.ListPendingShards(); len(pending) > 0 {
			cause = fmt.Errorf("waiting for %s: %w", clusterstatus.NameGroups(pending), cause)
		}
		r.settlement.Cancel()
	}
	r.finish(cause)
}

func (r *Run) finish(err error) {
	if done := r.done; done != nil {
		if r.done = nil; err != nil && r.promise != nil && r.verification == nil && !errors.As(err, new(*DataLossError)) {
			err = fmt.Errorf("%w; the recovery is unfinished, so repeat the command", err)
		}
		done(r.result, err)
	}
}

// continueWith returns the callback of a step, which calls next unless the step has failed or the run has ended.
func (r *Run) continueWith(next func()) func(error) {
	return func(err error) {
		if err != nil {
			r.finish(err)
		} else if r.done != nil {
			next()
		}
	}
}

func (r *Run) checkPlan() {
	status := r.assembleStatus()
	r.damagedShards, r.hasFoundOpenShard = listDamagedShards(status), hasOpenShard(status)
	if r.result.IsNeeded = r.isNeeded(status); !r.result.IsNeeded {
		r.verifyEarlierRecovery()
		return
	}
	generation := max(r.findLatestGeneration()+1, uint64(max(r.config.Time.UnixMilli(), 0))*generationsPerSecond/1000)
	plan, err := r.makePlan(generation)
	switch electionWait := r.getElectionWait(generation); {
	case generation > keyspace.MaxGeneration:
		r.finish(fmt.Errorf("the clock shows %v, which gives generation %d, expected at most %d", r.config.Time, generation, uint64(keyspace.MaxGeneration)))
	case !r.hasInspectedTwice && (isRefusal(err) || err == nil && electionWait > 0):
		r.config.Loop.After(electionWait, func() { r.continueWith(r.inspectAgain)(nil) })
	case err != nil:
		r.finish(err)
	case r.config.IsDryRun:
		r.result.UnverifiedShards = r.listShardsToVerify(plan)
		r.finish(nil)
	default:
		r.promise = &wire.GenerationPromise{Generation: generation, RunId: r.config.Loop.Rand().Uint64() | 1}
		r.freeze()
	}
}

// inspectAgain confirms a possible loss. The groups still run, so a log appears stale if a slower node has described a later fence
// or commit. The second plan therefore compares its logs with the positions of the first inspection, all of which precede them.
// A restart in between voids the plan, because it may have erased the evidence.
func (r *Run) inspectAgain() {
	inspections, survivors, result := r.inspections, r.survivors, r.result
	r.hasInspectedTwice, r.inspections, r.survivors, r.result = true, map[uint32]inspection{}, nil, Result{}
	hasRestarted := func(node *wire.Node) bool {
		return r.inspections[node.Id].GetReport().GetProcessId() != inspections[node.Id].GetReport().GetProcessId()
	}
	r.inspect(r.continueWith(func() {
		if slices.ContainsFunc(survivors, hasRestarted) {
			groups := result.LossyShards
			if len(groups) == 0 {
				groups = []keyspace.GroupID{keyspace.MetadataGroup}
			}
			r.finish(fmt.Errorf("the plan is void: a node has restarted since the disks appeared to lack acknowledged writes of %s; "+
				"nothing was changed; name any node that runs on an old copy in --lost, and repeat the command", clusterstatus.NameGroups(groups)))
			return
		}
		for _, node := range survivors {
			copyPositions(r.inspections[node.Id].GetLogs(), inspections[node.Id].GetLogs())
			r.inspections[node.Id].Commits = inspections[node.Id].Commits
		}
		r.checkPlan()
	}))
}

// copyPositions gives each of logs the committed, the replicated and the reported position of its earlier description, if it has one.
func copyPositions(logs, earlierLogs []*wire.ReplicaLog) {
	for _, log := range logs {
		index := slices.IndexFunc(earlierLogs, func(earlier *wire.ReplicaLog) bool {
			return earlier.Group == log.Group && earlier.ReplicaId == log.ReplicaId
		})
		if index >= 0 {
			log.Committed, log.Replicated = earlierLogs[index].Committed, earlierLogs[index].Replicated
			log.ReportedCommit = earlierLogs[index].ReportedCommit
		}
	}
}

func (r *Run) freeze() {
	nodeCount, processes := len(r.newestMap.Nodes), r.listSurvivorProcesses()
	r.scheduleRenewal(processes)
	r.callSurvivors(func(node *wire.Node) *wire.RecoveryRequest {
		request := &wire.FreezeRequest{Promise: r.promise, ProcessId: r.inspections[node.Id].Report.ProcessId, Survivors: processes, TakeoverCount: r.takeoverCount}
		return &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Freeze{Freeze: request}}
	}, func(err error) {
		if err == nil && len(r.newestMap.Nodes) != nodeCount {
			err = errors.New("a node has joined the cluster")
		}
		if err != nil {
			r.withdraw(fmt.Errorf("the plan is void: %w", err))
		} else if plan, err := r.makePlan(r.promise.Generation); err != nil {
			r.withdraw(err)
		} else {
			r.start(plan)
		}
	})
}

// withdraw releases the nodes from the promise of a run that has started the generation nowhere, and ends it with cause.
func (r *Run) withdraw(cause error) {
	r.callSurvivors(r.newWithdrawal, func(err error) {
		if err == nil {
			r.promise = nil
		}
		r.finish(cause)
	})
}

func (r *Run) newWithdrawal(*wire.Node) *wire.RecoveryRequest {
	return &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Withdraw{Withdraw: r.promise}}
}

func (r *Run) start(plan *Plan) {
	r.plan, r.result.Generation, r.survivors = plan, r.promise.Generation, r.listInitializedSurvivors()
	stored := r.buildStoredMap(plan)
	r.callSurvivors(func(node *wire.Node) *wire.RecoveryRequest {
		start := &wire.StartGenerationRequest{Promise: r.promise, ProcessId: r.inspections[node.Id].Report.ProcessId, ClusterMap: stored, Restarts: plan.ListRestarts(node.Id)}
		return &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Start{Start: start}}
	}, r.continueWith(func() {
		r.config.Router.SetClusterMap(stored)
		r.seal()
	}))
}

func (r *Run) assembleStatus() *wire.ClusterStatus {
	var reports []*wire.NodeReport
	for _, node := range r.survivors {
		reports = append(reports, r.inspections[node.Id].Report)
	}
	return clusterstatus.Assemble(r.newestMap, reports)
}

// isNeeded reports whether a node is to be retired, a recovery is unfinished, or a group does not serve.
func (r *Run) isNeeded(status *wire.ClusterStatus) bool {
	return len(r.result.RetiredNodes) > 0 || status.IsRecoveryUnfinished ||
		slices.ContainsFunc(clusterstatus.ListGroups(status), func(group *wire.GroupStatus) bool { return !clusterstatus.IsServing(group) })
}

// findLatestGeneration returns the highest generation of a map, a promise or a term. In data directories of format 3, each group has its own.
func (r *Run) findLatestGeneration() uint64 {
	latest := r.newestMap.Generation
	for _, node := range r.survivors {
		for _, promise := range r.inspections[node.Id].Promises {
			latest = max(latest, promise.Generation)
		}
		for _, replica := range r.inspections[node.Id].Report.Replicas {
			latest = max(latest, keyspace.GetGeneration(replica.Status.Term))
		}
	}
	return latest
}

func listNodeIDs(nodes []*wire.Node) (nodeIDs []uint32) {
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.Id)
	}
	return nodeIDs
}
