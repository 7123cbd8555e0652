package generation

import (
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// A run that ends after its freeze would leave the cluster stopped. It therefore tells each survivor that it is alive, and a survivor
// that no longer hears from it takes over. That node only does what needs no decision of an operator. See journal/recover-takeover.md.

const (
	renewalInterval = 2 * time.Second
	// takeoverTimeout is the silence of a run after which its first survivor takes over.
	takeoverTimeout = 15 * time.Second
	// takeoverSpacing delays each further survivor, because concurrent runs void each other.
	takeoverSpacing = 5 * time.Second
	// maxTakeoverDoublings limits the takeoverTimeout of a takeover to about 17 hours.
	maxTakeoverDoublings = 12
)

// GetTakeoverTimeout returns the silence after which the node nodeID must call TakeOver with request. It doubles with
// each takeover, so that a persistent failure does not start one generation after another.
func GetTakeoverTimeout(request *wire.FreezeRequest, nodeID uint32) time.Duration {
	rank := slices.IndexFunc(request.Survivors, func(survivor *wire.SurvivorProcess) bool { return survivor.NodeId == nodeID })
	return takeoverTimeout<<min(request.TakeoverCount, maxTakeoverDoublings) + time.Duration(rank)*takeoverSpacing
}

func (r *Run) allowsTakeover() bool {
	return clusterversion.GetActive(r.newestMap) >= clusterversion.Version5
}

// listSurvivorProcesses returns FreezeRequest.Survivors.
func (r *Run) listSurvivorProcesses() (processes []*wire.SurvivorProcess) {
	if !r.allowsTakeover() {
		return nil
	}
	for _, node := range r.survivors {
		processes = append(processes, &wire.SurvivorProcess{NodeId: node.Id, Address: node.Address, ProcessId: r.inspections[node.Id].Report.ProcessId})
	}
	return processes
}

// scheduleRenewal postpones the takeover by processes until the run ends.
func (r *Run) scheduleRenewal(processes []*wire.SurvivorProcess) {
	r.config.Loop.After(renewalInterval, func() {
		if r.done == nil {
			return
		}
		for _, process := range processes {
			renewal := &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Renew{Renew: r.promise}}
			r.config.Router.CallNode(process.Address, wrapRecoveryRequest(renewal), renewalInterval, func(*wire.Response) {})
		}
		r.scheduleRenewal(processes)
	})
}

// finishWithClosedShards ends with cause a run that all survivors have started, and that leaves shards closed on purpose. After the
// start, a withdrawal only prevents the takeover.
func (r *Run) finishWithClosedShards(cause error) {
	if !r.allowsTakeover() {
		r.finish(cause)
		return
	}
	r.callSurvivors(r.newWithdrawal, func(error) { r.finish(cause) })
}

// TakeOver ends the silent run that has sent request, and calls done once. config must have no field of an operator's decision.
//
// If no survivor has started the generation, all resume the previous one. The run can no longer start it anywhere, because each has
// revoked it before its answer. Otherwise there is no way back, and this is a new run, which refuses any possible loss.
func TakeOver(config Config, request *wire.FreezeRequest, done func(Result, error)) {
	r := &Run{config: config, done: done, newestMap: config.Router.ClusterMap(), inspections: map[uint32]inspection{}, takeoverCount: request.TakeoverCount + 1}
	for _, process := range request.Survivors {
		r.survivors = append(r.survivors, &wire.Node{Id: process.NodeId, Address: process.Address})
	}
	r.callSurvivors(func(*wire.Node) *wire.RecoveryRequest {
		return &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Revoke{Revoke: request.Promise}}
	}, r.continueWith(func() { r.resolveRevokedRun(request) }))
}

func (r *Run) resolveRevokedRun(request *wire.FreezeRequest) {
	generation := request.Promise.Generation
	isSuperseded := func(process *wire.SurvivorProcess) bool {
		return slices.ContainsFunc(r.inspections[process.NodeId].GetPromises(), func(promise *wire.GenerationPromise) bool { return promise.Generation > generation })
	}
	mayHaveForgottenStart := func(process *wire.SurvivorProcess) bool {
		found := r.inspections[process.NodeId]
		hasPromise := slices.ContainsFunc(found.GetPromises(), func(promise *wire.GenerationPromise) bool { return promise.RunId == request.Promise.RunId })
		return !hasPromise && found.GetReport().GetProcessId() != process.ProcessId
	}
	switch {
	case r.newestMap.Generation > generation:
		r.finish(fmt.Errorf("another run has superseded generation %d", generation))
	case slices.ContainsFunc(request.Survivors, isSuperseded):
		r.finish(fmt.Errorf("a survivor has promised a later generation than %d", generation))
	case r.newestMap.Generation == generation && r.newestMap.PendingRecovery == nil:
		r.finish(nil)
	case r.newestMap.Generation == generation:
		r.inspections, r.survivors = map[uint32]inspection{}, nil
		r.inspect(r.continueWith(r.checkPlan))
	case slices.ContainsFunc(request.Survivors, mayHaveForgottenStart):
		r.finish(fmt.Errorf("a node has restarted without its promise, and may have started generation %d", generation))
	default:
		r.promise = request.Promise
		r.callSurvivors(r.newWithdrawal, r.finish)
	}
}
