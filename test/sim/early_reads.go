package sim

import (
	"math/rand/v2"

	"github.com/primakv/primakv/internal/coordinator"
)

// generateEarlyReadBody returns a body that reads and writes a few keys in every way that can follow an
// early read. The keys are contended, so that some change between that read and the StartTS.
func generateEarlyReadBody(random *rand.Rand) []step {
	keys := []string{"list/0", "list/1", "{tag}list/0"}
	random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	return drawOne(random, [][]step{
		{newAppendStep(keys[0]), newAppendStep(keys[1])},
		{newReadStep(keys[0], keys[1]), newAppendStep(keys[0]), newAppendStep(keys[1])},
		{newReadStep(keys[0]), newAppendStep(keys[1])},
		{newReadStep(keys[0]), newReadStep(keys[1])},
		{newReadStep(keys...)},
		{newReadStep(keys[0]), confirmReads, newAppendStep(keys[0])},
		{newReadStep(keys[0]), newScanStep("list", coordinator.ScanOptions{})},
		{newDroppedReadStep(keys[0]), newAppendStep(keys[1]), newReadStep(keys[2])},
		{newScanStep(queuePrefix, coordinator.ScanOptions{Limit: 1, SkipLocked: true}), newAppendStep(keys[0])},
	})
}

// readAfterCommit makes a random client read some of the keys whose commit was just acknowledged. That
// client may use a deposed leader, or overtake the Finalize.
func (a *attempt) readAfterCommit() {
	if a.onEnd != nil || a.sim.isWorkloadStopped {
		return
	}
	keys := []string{string(drawOne(a.Rand(), a.writtenKeys)), string(drawOne(a.Rand(), a.writtenKeys))}
	discard := func(reader *attempt, _ func()) { reader.fail(errCancelled) }
	reader := drawOne(a.Rand(), a.sim.clients).newAttempt([]step{newReadStep(keys...), discard}, false)
	reader.onEnd = func(error) {}
	var err error
	reader.txn, err = reader.coordinator.BeginLazily(coordinator.Options{UsesRetry: true})
	reader.start(err)
}

// confirmReads is the step of a caller that asks for the ID.
func confirmReads(a *attempt, next func()) {
	a.txn.ConfirmReads(func(err error) {
		if err != nil {
			a.fail(err)
		} else {
			next()
		}
	})
}

// newDroppedReadStep continues without waiting for its read.
func newDroppedReadStep(key string) step {
	return func(a *attempt, next func()) {
		read, err := a.txn.NewRead([][]byte{[]byte(key)})
		mustSucceed(err)
		read.Fetch(func(error) {})
		next()
	}
}
