package node

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
)

// runWatchInterval is the unit in which the silence of a run is counted, so that a pause of this node counts only once.
const runWatchInterval = time.Second

// watchedRun is a run of `primakv recover` that has frozen this node.
type watchedRun struct {
	request *wire.FreezeRequest
	silence time.Duration
}

// watchRun does nothing unless request allows a takeover. Earlier runs stay watched, because their promises outlast the withdrawal of this one.
func (n *Node) watchRun(request *wire.FreezeRequest) {
	if len(request.Survivors) == 0 {
		return
	}
	run := &watchedRun{request: request}
	n.participant.watchedRuns[request.Promise.RunId] = run
	n.scheduleRunCheck(run)
}

// listWatchedRuns returns the NodeIdentity.WatchedRuns to store with clusterMap.
func (p *recoveryParticipant) listWatchedRuns(clusterMap *wire.ClusterMap) (requests []*wire.FreezeRequest) {
	for _, runID := range slices.Sorted(maps.Keys(p.watchedRuns)) {
		request := p.watchedRuns[runID].request
		if clusterversion.GetActive(clusterMap) >= clusterversion.Version5 && generation.IsAwaitedBy(clusterMap, []*wire.GenerationPromise{request.Promise}) {
			requests = append(requests, request)
		}
	}
	return requests
}

// loadWatchedRuns must precede the first saveIdentity of a process. An old copy of the directory can withdraw a run that has
// finished only if every survivor is such a copy. The nodes then resume as they would on copies from before the freeze.
func (p *recoveryParticipant) loadWatchedRuns(record *wire.NodeIdentity) {
	p.watchedRuns = map[uint64]*watchedRun{}
	if !slices.ContainsFunc(record.Promises, generation.IsRetirement) {
		for _, request := range record.WatchedRuns {
			p.watchedRuns[request.Promise.RunId] = &watchedRun{request: request}
		}
	}
}

func (n *Node) watchLoadedRuns() {
	for _, runID := range slices.Sorted(maps.Keys(n.participant.watchedRuns)) {
		n.scheduleRunCheck(n.participant.watchedRuns[runID])
	}
}

func (p *recoveryParticipant) postponeTakeover(promise *wire.GenerationPromise) {
	if run := p.watchedRuns[promise.RunId]; run != nil {
		run.silence = 0
	}
}

// describeWithoutLogs answers a revocation. The logs of a frozen node wait for its disk, which may hang, and a takeover decides
// from the map, the promises and the process ID alone.
func (n *Node) describeWithoutLogs(host *multiraft.Host, done func(*wire.NodeInspection)) {
	n.collectReport(host, func(report *wire.NodeReport) {
		done(&wire.NodeInspection{Report: report, ClusterMap: n.identity.record.ClusterMap, Promises: n.identity.record.Promises})
	})
}

func (n *Node) scheduleRunCheck(run *watchedRun) {
	n.loop.After(runWatchInterval, func() {
		run.silence += runWatchInterval
		switch promise := run.request.Promise; {
		case n.participant.watchedRuns[promise.RunId] != run:
		case !generation.IsAwaitedBy(n.ClusterMap(), []*wire.GenerationPromise{promise}):
			delete(n.participant.watchedRuns, promise.RunId)
		case n.getLatestPromise().GetGeneration() > promise.Generation: // That run must end first.
			run.silence = 0
			n.scheduleRunCheck(run)
		case run.silence < generation.GetTakeoverTimeout(run.request, n.identity.record.NodeId):
			n.scheduleRunCheck(run)
		default:
			n.takeOverRun(run)
		}
	})
}

func (n *Node) takeOverRun(run *watchedRun) {
	logger := n.config.Logger.With("generation", run.request.Promise.Generation)
	logger.Warn("taking over an interrupted `primakv recover`")
	generation.TakeOver(generation.Config{Loop: n.loop, Router: n.router}, run.request, func(result generation.Result, err error) {
		if err != nil {
			logger.Error("cannot end the interrupted recovery; repeat `primakv recover`", "error", err)
		} else {
			logger.Warn("the interrupted recovery has ended", "is_completed", result.Generation != 0)
		}
		// Only an operator resolves a possible loss. An attempt that has started a generation ends this watch at its next check.
		if run.silence = 0; err != nil && !errors.As(err, new(*generation.DataLossError)) {
			n.scheduleRunCheck(run)
		}
	})
}
