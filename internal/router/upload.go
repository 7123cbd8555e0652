package router

import (
	"time"

	"github.com/primakv/primakv/internal/rpc"
)

// upload is the progress of a call through the sender's own backlog, of which the leader knows nothing.
type upload struct {
	isTracked     bool
	getUnsentSize func() int64 // Nil if there was no backlog.
	unsentSize    int64        // The latest result of getUnsentSize.
}

// extendTimeoutDuringUpload restarts the timeout of call if the link has sent more of the backlog that call may be in.
// Only one backlog is tracked until the leader answers, so later requests cannot keep a call from timing out.
// uploads holds the backlogs that the current tick has looked up, by address.
func (r *Router) extendTimeoutDuringUpload(call *call, now time.Duration, uploads map[string]upload) {
	switch {
	case call.upload.unsentSize > 0:
		if size := call.upload.getUnsentSize(); size < call.upload.unsentSize {
			call.upload.unsentSize, call.startedAt = size, now
		}
	case !call.upload.isTracked && call.route != nil && call.address != "" && now-call.sentAt >= rpc.MaxWait:
		if !uploads[call.address].isTracked {
			uploads[call.address] = r.trackUpload(call.address)
		}
		call.upload = uploads[call.address]
	}
}

func (r *Router) trackUpload(address string) upload {
	tracked := upload{isTracked: true}
	if tracker, ok := r.sender.(rpc.BacklogTracker); ok {
		if tracked.getUnsentSize = tracker.TrackBacklog(address); tracked.getUnsentSize != nil {
			tracked.unsentSize = tracked.getUnsentSize()
		}
	}
	return tracked
}
