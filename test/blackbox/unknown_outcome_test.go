package blackbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/primakv/primakv"
)

// TestRepeatedCommitReportsTheOutcome commits single-shard transactions while a majority is paused.
// A second Commit, which starts during the outage, must report each outcome, and the data must agree.
func TestRepeatedCommitReportsTheOutcome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 8)
	client := c.openClient()
	w := &worker{clients: []*primakv.Client{client}, random: rand.New(rand.NewPCG(*seed, 1))}
	injector := faultInjector{c, rand.New(rand.NewPCG(*seed, 0))}
	for _, outage := range []struct {
		nodeCount  int
		shouldKill bool
		duration   time.Duration // After the second Commit starts. The longest exceeds the "several seconds" of ErrUnavailable.
	}{{2, false, 0}, {3, false, 0}, {2, true, 0}, {3, true, 0}, {3, false, 7 * time.Second}} {
		txns := w.beginSingleShardTxns(t.Context(), 200)
		nodes := injector.chooseNodes(outage.nodeCount)
		for _, n := range nodes {
			n.sendSignal(syscall.SIGSTOP)
		}
		unknownCount := commitWithTimeout(txns, 500*time.Millisecond)
		var group sync.WaitGroup
		for txn, r := range txns {
			group.Go(func() { r.repeatCommit(txn) })
		}
		time.Sleep(outage.duration)
		for _, n := range nodes {
			if outage.shouldKill {
				n.stop(syscall.SIGKILL)
				n.start(c.getEndpoints())
			} else {
				n.sendSignal(syscall.SIGCONT)
			}
		}
		group.Wait()
		t.Logf("outage %+v: %d of %d outcomes were unknown", outage, unknownCount, len(txns))
		if unknownCount == 0 {
			t.Errorf("outage %+v caused no unknown outcome", outage)
		}
		c.waitUntilHealthy()
	}
	waitUntilUnlocked(t, client)
	queryOutcomes(t, client, w.history)
	logCoverage(t, w.history)
	reportViolations(t, checkHistory(append(w.history, scanAllKeys(t, client))))
}

// beginSingleShardTxns returns count uncommitted transactions. Some write the same register, and so conflict.
func (w *worker) beginSingleShardTxns(ctx context.Context, count int) map[*primakv.Txn]*txnRecord {
	txns := map[*primakv.Txn]*txnRecord{}
	for range count {
		g := generator{w.random, w.random.IntN(outageTagCount)}
		p := generateTaggedProgram(w.random, g.tag)
		p.operations = append(p.operations, g.generateAdd(g.chooseKey("c", 1)), g.generateWrite(g.chooseKey("r", 12)))
		if txn, r := w.beginProgram(ctx, "single shard", p); txn != nil {
			txns[txn] = r
		}
	}
	return txns
}

// commitWithTimeout commits txns concurrently, and returns the number of unknown outcomes.
func commitWithTimeout(txns map[*primakv.Txn]*txnRecord, timeout time.Duration) (unknownCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	errs := make(chan error)
	for txn, r := range txns {
		go func() {
			invoked := getElapsedTime()
			err := txn.Commit(ctx)
			r.recordCommit("Commit", invoked, err)
			errs <- err
		}()
	}
	for range txns {
		if errors.Is(<-errs, primakv.ErrOutcomeUnknown) {
			unknownCount++
		}
	}
	return unknownCount
}
