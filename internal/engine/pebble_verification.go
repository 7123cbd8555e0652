package engine

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// verificationPause follows each scrubBurstBytes of VerifySpace, which so reads less than 100 MiB/s. It is
// shorter than scrubPause, because a removed replica keeps its disk space meanwhile.
const verificationPause = 10 * time.Millisecond

// verificationRequest is the calls of VerifySpace for one space whose verification has not begun.
type verificationRequest struct {
	space SpaceID
	done  chan struct{}
}

// verificationQueue holds at most one request per space, the oldest first. It is safe for concurrent use.
type verificationQueue struct {
	mutex    sync.Mutex
	requests []verificationRequest // Guarded by mutex.
	signal   chan struct{}         // It wakes serveVerifications.
}

// VerifySpace implements Engine.
func (p *Pebble) VerifySpace(id SpaceID) <-chan struct{} {
	q := &p.verifications
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.requests, func(request verificationRequest) bool { return request.space == id }); index >= 0 {
		return q.requests[index].done
	}
	done := make(chan struct{})
	q.requests = append(q.requests, verificationRequest{space: id, done: done})
	signal(q.signal)
	return done
}

func (q *verificationQueue) takeRequest() (request verificationRequest, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) == 0 {
		return request, false
	}
	request, q.requests = q.requests[0], q.requests[1:]
	return request, true
}

// serveVerifications verifies one space at a time. It writes nothing, so it also works on a full disk.
// A table that a compaction deletes meanwhile is skipped, because that has read its entries and written them again.
func (p *Pebble) serveVerifications(ctx context.Context) {
	for {
		request, found := p.verifications.takeRequest()
		if !found {
			select {
			case <-p.verifications.signal:
				continue
			case <-ctx.Done():
				return
			}
		}
		space := getSpaceRegion(request.space)
		for !p.verifyTables(ctx, verificationPause, pebble.WithKeyRangeFilter(space.start, space.end)) {
			if sleep(ctx, scrubRetryDelay) != nil {
				return
			}
		}
		close(request.done)
	}
}
