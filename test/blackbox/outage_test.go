package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/primakv/primakv"
)

const (
	outageTagCount = 32
	// blockedCallsPerTag makes the calls of a single tag exceed the client's lowest limit of 1,024.
	blockedCallsPerTag = 1100
)

// TestUnreachableShardBlocksNoOther pauses two of five nodes. While more calls than the client accepts
// wait for the shards without a majority, its calls to the other shards must commit.
func TestUnreachableShardBlocksNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 8)
	client := c.openClient()
	injector := faultInjector{c, rand.New(rand.NewPCG(*seed, 0))}
	pausedNodes, reachableTags, unreachableTags := injector.pauseMajority()

	var workers []*worker
	addWorker := func() *worker {
		workers = append(workers, &worker{clients: []*primakv.Client{client}, random: rand.New(rand.NewPCG(*seed, uint64(len(workers)+1)))})
		return workers[len(workers)-1]
	}
	var blockedCalls sync.WaitGroup
	defer blockedCalls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index := range blockedCallsPerTag * min(len(unreachableTags), 4) {
		w := addWorker()
		p := generateTaggedProgram(w.random, reachableTags[index%len(reachableTags)], unreachableTags[index%len(unreachableTags)])
		blockedCalls.Go(func() {
			if err := w.recordUpdate(ctx, p); err != nil && ctx.Err() == nil {
				t.Errorf("Update without a deadline: %v", err)
			}
		})
	}

	// Each call has a deadline, and the outage outlasts all of them.
	w, longestLatency := addWorker(), time.Duration(0)
	callCount := 0
	for start := time.Now(); time.Since(start) < *loadDuration/2; callCount++ {
		callCtx, cancelCall := context.WithTimeout(ctx, livenessTimeout)
		invoked := time.Now()
		err := w.recordUpdate(callCtx, generateTaggedProgram(w.random, reachableTags[callCount%len(reachableTags)]))
		cancelCall()
		requireNoError(t, err)
		longestLatency = max(longestLatency, time.Since(invoked))
	}
	t.Logf("%d calls to reachable shards committed beside %d blocked ones, the slowest in %v", callCount, len(workers)-1, longestLatency)

	for _, n := range pausedNodes {
		n.sendSignal(syscall.SIGCONT)
	}
	timeout := time.AfterFunc(livenessTimeout, cancel)
	blockedCalls.Wait()
	if !timeout.Stop() {
		t.Errorf("the blocked calls did not commit within %v of the outage's end", livenessTimeout)
	}
	var history []*txnRecord
	for _, w := range workers {
		history = append(history, w.history...)
	}
	waitUntilUnlocked(t, client)
	queryOutcomes(t, client, history)
	reportViolations(t, checkHistory(append(history, scanAllKeys(t, client))))
}

// generateTaggedProgram puts a new key under each of tags, and in half of the programs reads it first.
func generateTaggedProgram(random *rand.Rand, tags ...int) program {
	p, shouldRead := program{shape: "tagged"}, random.IntN(2) == 0
	for _, tag := range tags {
		g := generator{random, tag}
		key := g.generateUniqueKey("w")
		if shouldRead {
			p.operations = append(p.operations, makeGet(key))
		}
		p.operations = append(p.operations, g.generatePut(key))
	}
	return p
}

// pauseMajority pauses two nodes that are a majority of some shards, and sorts the hash tags by
// whether their shard still commits.
func (f *faultInjector) pauseMajority() (nodes []*node, reachableTags, unreachableTags []int) {
	client := f.openClient()
	waitUntil(f.t, "two paused nodes make some shards unreachable", func() error {
		nodes = f.chooseNodes(2)
		for _, n := range nodes {
			n.sendSignal(syscall.SIGSTOP)
		}
		if reachableTags, unreachableTags = probeTags(client); len(reachableTags) > 0 && len(unreachableTags) > 0 {
			return nil
		}
		for _, n := range nodes {
			n.sendSignal(syscall.SIGCONT)
		}
		f.waitUntilHealthy()
		return errors.New("all shards or none are reachable")
	})
	return nodes, reachableTags, unreachableTags
}

// probeTags deletes an absent key under each tag, which needs a majority and changes nothing.
func probeTags(client *primakv.Client) (reachableTags, unreachableTags []int) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	var group sync.WaitGroup
	errs := make([]error, outageTagCount)
	for tag := range errs {
		group.Go(func() {
			errs[tag] = client.Update(ctx, func(txn *primakv.Txn) error { return txn.Delete(fmt.Appendf(nil, "probe/{%d}", tag)) })
		})
	}
	group.Wait()
	for tag, err := range errs {
		if err == nil {
			reachableTags = append(reachableTags, tag)
		} else {
			unreachableTags = append(unreachableTags, tag)
		}
	}
	return reachableTags, unreachableTags
}
