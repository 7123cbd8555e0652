package node

import (
	"errors"
	"time"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
)

// runWatchInterval is the unit in which the silence of a run is counted, so that a pause of this node counts only once.
const runWatchInterval = time.Second

// watchedRun is a run of `primakv recover` that has frozen this process.
type watchedRun struct {
	request *wire.FreezeRequest
	silence time.Duration
}

// watchRun does nothing unless request allows a takeover. Earlier runs stay watched, because their promises outlast the withdrawal of this one.
func (n *Node) watchRun(request *wire.FreezeRequest) {
	if len(request.Survivors) == 0 {
		return
	}
	if n.participant.watchedRuns == nil {
		n.participant.watchedRuns = map[uint64]*watchedRun{}
	}
	run := &watchedRun{request: request}
	n.participant.watchedRuns[request.Promise.RunId] = run
	n.scheduleRunCheck(run)
}

func (p *recoveryParticipant) postponeTakeover(promise *wire.GenerationPromise) {
	if run := p.watchedRuns[promise.RunId]; run != nil {
		run.silence = 0
	}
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
		if run.silence = 0; errors.Is(err, generation.ErrNodeUnavailable) || errors.Is(err, generation.ErrLaterPromise) {
			n.scheduleRunCheck(run)
		}
	})
}
