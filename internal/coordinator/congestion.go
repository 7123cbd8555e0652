package coordinator

import (
	"errors"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// An attempt that needs a congested shard fails before it sends that shard anything, and before it
// takes locks elsewhere. Its caller queues for the shard, and the next attempt is then exempt from
// that shard's check. See journal/overload.md.

// maxDiversionCount is the number of shard queues after which a transaction is exempt from all checks,
// so that one that needs many congested shards still completes.
const maxDiversionCount = 2

// diversion is what a transaction's earlier attempts have queued for.
type diversion struct {
	shard keyspace.GroupID // The latest one. Meaningful if count is positive.
	count int
}

// FindCongestedShard returns the shard that refused this attempt or did not answer it. The caller
// should limit the concurrency of such transactions per shard before it calls Retry.
func (t *Txn) FindCongestedShard() (shard keyspace.GroupID, ok bool) {
	// The caller's function may have returned the error of another client.
	if failure, ok := errors.AsType[*congestionError](t.failure); ok && failure.coordinator == t.coordinator {
		return failure.shard, true
	}
	return 0, false
}

func (t *Txn) getNextDiversion() diversion {
	if shard, ok := t.FindCongestedShard(); ok && shard != t.diversion.shard {
		return diversion{shard, t.diversion.count + 1}
	}
	return t.diversion
}

// checkCongestion returns an error if the attempt must not add work to shard.
func (t *Txn) checkCongestion(shard keyspace.GroupID) *wire.Error {
	if !t.options.UsesRetry || shard == t.diversion.shard || t.diversion.count >= maxDiversionCount {
		return nil
	}
	return t.coordinator.router.CheckCongestion(shard)
}

// callUnlessCongested sends a read or a scan.
func (t *Txn) callUnlessCongested(request *wire.Request, done func(*wire.Response)) {
	if refusal := t.checkCongestion(request.Group); refusal != nil {
		t.coordinator.loop.Defer(func() { done(&wire.Response{Error: refusal}) })
		return
	}
	t.coordinator.call(request, done)
}
