package node

import (
	"errors"
	"time"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
)

// runWatchInterval is the unit in which the silence of a run is counted, so that a pause of this node counts only once.
const runWatchInterval = time.Second

// watchedRun is the latest run of `primakv recover` that has frozen this process.
type watchedRun struct {
	request *wire.FreezeRequest
	silence time.Duration
}

// watchRun replaces the watched run with that of request, if that allows a takeover.
func (n *Node) watchRun(request *wire.FreezeRequest) {
	if n.participant.watched = nil; len(request.Survivors) > 0 {
		n.participant.watched = &watchedRun{request: request}
		n.scheduleRunCheck(n.participant.watched)
	}
}

func (p *recoveryParticipant) isWatching(promise *wire.GenerationPromise) bool {
	return p.watched != nil && p.watched.request.Promise.RunId == promise.RunId
}

func (p *recoveryParticipant) postponeTakeover(promise *wire.GenerationPromise) {
	if p.isWatching(promise) {
		p.watched.silence = 0
	}
}

func (n *Node) scheduleRunCheck(run *watchedRun) {
	n.loop.After(runWatchInterval, func() {
		run.silence += runWatchInterval
		switch promises := []*wire.GenerationPromise{run.request.Promise}; {
		case n.participant.watched != run:
		case !generation.IsAwaitedBy(n.ClusterMap(), promises):
			n.participant.watched = nil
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
		if run.silence = 0; errors.Is(err, generation.ErrNodeUnavailable) {
			n.scheduleRunCheck(run)
		}
	})
}
