package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// Each producer only inserts unique keys, with Begin and Commit.
func TestRangeTurnsRefuseNoInsertAndDelayFew(t *testing.T) {
	const ms, duration, insertTime = time.Millisecond, 20 * time.Second, 20 * time.Millisecond
	for name, test := range map[string]struct {
		prefix                      string
		scannerCount                int
		functionTime, ownRetryDelay time.Duration
		insertPrefixes              []string
	}{
		"one shard":            {"{log}", 8, 20 * ms, 0, []string{"{log}"}},
		"slow scanners":        {"{log}", 8, 1000 * ms, 0, []string{"{log}"}},
		"all shards":           {"log/", 8, 100 * ms, 0, []string{"log/"}},
		"two phases":           {"log/", 8, 100 * ms, 0, []string{"log/a", "log/b", "other/"}},
		"inferred turn":        {"{log}", 1, 100 * ms, 10 * ms, []string{"{log}"}},
		"a long inferred turn": {"{log}", 1, 900 * ms, 10 * ms, []string{"{log}"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startContentionCluster(t)
			scanners := newInserter(test.functionTime, test.ownRetryDelay, test.prefix+"scanner/")
			scanners.client, scanners.scanPrefix = s.startClientWithShare(neverDelegate), []byte(test.prefix)
			producer := newInserter(insertTime, ms, test.insertPrefixes...)
			producer.client = s.startClientWithShare(neverDelegate)
			producer.startCall()
			undelayedRate := producer.measureRate()
			scanners.startWorkers(test.scannerCount)

			before := producer.commitCount
			longestPause := producer.measureLongestPause(duration)
			rate := (producer.commitCount - before) / int(duration/time.Second)
			t.Logf("%d of %d inserts per second, longest pause %v, %d commits of the scanners", rate, undelayedRate, longestPause, scanners.commitCount)
			require.LessOrEqual(t, producer.attemptCount, producer.commitCount+1)
			require.Greater(t, rate, undelayedRate*3/4)
			require.Less(t, longestPause, 200*ms+3*test.functionTime)
			require.NotZero(t, scanners.commitCount)
		})
	}
}

// A writer may lock a key of the range on one shard just before the turn, and reach another shard just after it.
func TestRangeTurnAdmitsAWriterThatHoldsALockInTheRange(t *testing.T) {
	s, inserters := startContentionCluster(t), newInserter(time.Millisecond, time.Millisecond, "log/a", "log/b", "log/c")
	inserters.client = s.startClientWithShare(neverDelegate)
	inserters.startWorkers(8)
	scanner := &contender{client: s.startClientWithShare(neverDelegate), keys: makeCounterKeys(1), scanPrefix: []byte("log/"), functionTime: 20 * time.Millisecond}
	s.scheduler.Advance(100 * time.Millisecond)
	scanner.startCall()
	require.Less(t, inserters.measureLongestPause(2*time.Second), 100*time.Millisecond)
	require.Greater(t, scanner.commitCount, 2)
}

func TestSlowScannerGetsARangeTurnBesideFastOnes(t *testing.T) {
	s, inserters := startContentionCluster(t), newInserter(5*time.Millisecond, 0, "{log}")
	inserters.client = s.startClientWithShare(neverDelegate)
	inserters.startWorkers(1)
	keys := makeCounterKeys(5)
	for index := range keys[1:] {
		(&contender{client: inserters.client, keys: keys[1+index:][:1], scanPrefix: []byte("{log}"), functionTime: 20 * time.Millisecond}).startWorkers(1)
	}
	slow := &contender{client: s.startClientWithShare(neverDelegate), keys: keys[:1], scanPrefix: []byte("{log}"), functionTime: 500 * time.Millisecond}
	slow.startCall()
	slow.waitForCommits(t, 2, 30*time.Second)
}

// The end of the scan moves, so its turn also covers the key that the function writes in another transaction.
func TestNestedWriteInAWidenedRangeTurnCommits(t *testing.T) {
	s, inserter := startContentionCluster(t), newInserter(0, 0, "{log}0")
	inserter.client = s.startClientWithShare(neverDelegate)
	var insertPeriodically func()
	insertPeriodically = func() { inserter.runCall(func() { inserter.After(100*time.Millisecond, insertPeriodically) }) }
	insertPeriodically()
	scanner := &contender{client: s.startClientWithShare(neverDelegate), keys: makeCounterKeys(1), scanPrefix: []byte("{log}"), functionTime: time.Second}
	scanner.nested = newInserter(0, 0, "{log}audit/")
	scanner.nested.client = scanner.client
	scanner.getScanEnd = func() []byte { return fmt.Append(nil, "{log}", min(1+scanner.attemptCount, 9)) }
	for scanner.startCall(); scanner.attemptCount < 3; {
		s.scheduler.Advance(time.Millisecond)
	}
	require.Zero(t, scanner.commitCount)
	scanner.functionTime = 10 * time.Millisecond
	scanner.waitForCommits(t, 1, 30*time.Second)
}

// The writers that wait for the turn could hold locks on the counter, which is outside the range and on another shard.
func TestScannerCommitsBesideInsertsThatAddToItsCounter(t *testing.T) {
	s, inserters, keys := startContentionCluster(t), newInserter(time.Millisecond, time.Millisecond, "{log}"), makeCounterKeys(1)
	require.NotEqual(t, keyspace.LocateKey(keys[0], s.settings.shardCount), keyspace.LocateKey(inserters.keys[0], s.settings.shardCount))
	insert := inserters.write
	inserters.write = func(txn *coordinator.Txn, prefix []byte) error {
		return errors.Join(insert(txn, prefix), txn.Add(keys[0], 1))
	}
	inserters.client = s.startClientWithShare(neverDelegate)
	inserters.startWorkers(8)
	scanner := &contender{client: s.startClientWithShare(neverDelegate), keys: keys, scanPrefix: []byte("{log}"), functionTime: 20 * time.Millisecond}
	s.scheduler.Advance(100 * time.Millisecond)
	scanner.startCall()
	scanner.waitForCommits(t, 3, 3*time.Second)
	inserters.waitForCommits(t, 100, time.Second)
}
