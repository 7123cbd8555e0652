package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/rpc"
)

// newInserter returns a contender that puts a new key under each of prefixes.
func newInserter(functionTime, ownRetryDelay time.Duration, prefixes ...string) *contender {
	insertCount := 0
	c := &contender{functionTime: functionTime, ownRetryDelay: ownRetryDelay, write: func(txn *coordinator.Txn, prefix []byte) error {
		insertCount++
		return txn.Put(fmt.Appendf(nil, "%s%08d", prefix, insertCount), nil)
	}}
	for _, prefix := range prefixes {
		c.keys = append(c.keys, []byte(prefix))
	}
	return c
}

// waitForCommits fails unless c commits commitCount more times within timeout.
func (c *contender) waitForCommits(t *testing.T, commitCount int, timeout time.Duration) {
	scheduler := c.sim.scheduler
	for expected, deadline := c.commitCount+commitCount, scheduler.Now()+timeout; c.commitCount < expected; scheduler.Advance(time.Millisecond) {
		require.Less(t, scheduler.Now(), deadline, "%d commits in %d attempts", c.commitCount, c.attemptCount)
	}
}

// measureLongestPause returns the longest time without a commit of c during duration.
func (c *contender) measureLongestPause(duration time.Duration) (longest time.Duration) {
	scheduler := c.sim.scheduler
	for committedAt, end := scheduler.Now(), scheduler.Now()+duration; scheduler.Now() < end; {
		before := c.commitCount
		if scheduler.Advance(10 * time.Millisecond); c.commitCount > before {
			committedAt = scheduler.Now()
		}
		longest = max(longest, scheduler.Now()-committedAt)
	}
	return longest
}

func TestSlowCallersAndTheirContendersKeepCommitting(t *testing.T) {
	const ms, immediately = time.Millisecond, time.Nanosecond
	key, keys := makeCounterKeys(1), makeCounterKeys(6)
	perKey := func(functionTime, ownRetryDelay time.Duration) (workers []*contender) {
		for index := range keys {
			workers = append(workers, &contender{keys: keys[index:][:1], functionTime: functionTime, ownRetryDelay: ownRetryDelay})
		}
		return workers
	}
	for name, test := range map[string]struct {
		slow    contender
		workers []*contender
	}{
		"Update that scans all shards":        {contender{keys: key, scanPrefix: []byte("log/"), functionTime: 100 * ms}, []*contender{newInserter(20*ms, 0, "log/")}},
		"Update that scans beside two phases": {contender{keys: key, scanPrefix: []byte("{log}"), functionTime: 100 * ms}, []*contender{newInserter(5*ms, 0, "{log}", "other/")}},
		"Update that scans beside Begins":     {contender{keys: key, scanPrefix: []byte("log/"), functionTime: 100 * ms}, []*contender{newInserter(20*ms, 5*ms, "log/")}},
		"very slow Update that scans":         {contender{keys: key, scanPrefix: []byte("log/"), functionTime: 2500 * ms}, []*contender{newInserter(100*ms, 0, "log/")}},
		"Begin that scans":                    {contender{keys: key, scanPrefix: []byte("{log}"), functionTime: 100 * ms, ownRetryDelay: 10 * ms}, []*contender{newInserter(20*ms, 0, "{log}")}},
		"Begin that scans all shards":         {contender{keys: key, scanPrefix: []byte("log/"), functionTime: 300 * ms, ownRetryDelay: immediately}, []*contender{newInserter(20*ms, 0, "log/")}},
		"Begin of 10 ms":                      {contender{keys: key, functionTime: 10 * ms, ownRetryDelay: ms}, []*contender{{keys: key, ownRetryDelay: ms}}},
		"Begin without a delay":               {contender{keys: key, functionTime: 300 * ms, ownRetryDelay: immediately}, []*contender{{keys: key, functionTime: 5 * ms, ownRetryDelay: immediately}}},
		"Begin with a long delay":             {contender{keys: key, functionTime: 600 * ms, ownRetryDelay: time.Second}, []*contender{{keys: key, functionTime: 50 * ms, ownRetryDelay: 10 * ms}}},
		"Begin beside a slightly faster one":  {contender{keys: key, functionTime: 300 * ms, ownRetryDelay: 10 * ms}, []*contender{{keys: key, functionTime: 260 * ms, ownRetryDelay: 10 * ms}}},
		"Begin of 9 s":                        {contender{keys: key, functionTime: 9000 * ms, ownRetryDelay: 10 * ms}, []*contender{{keys: key, functionTime: 200 * ms}}},
		"Begin of 30 s and 6 keys":            {contender{keys: keys, functionTime: 30000 * ms, ownRetryDelay: 10 * ms}, perKey(1000*ms, 0)},
		"periodic Begin of 20 s":              {contender{keys: key, functionTime: 20000 * ms, ownRetryDelay: 15000 * ms}, []*contender{{keys: key, functionTime: 500 * ms}}},
		"periodic Begin of 6 keys":            {contender{keys: keys, functionTime: 600 * ms, ownRetryDelay: 5000 * ms}, perKey(200*ms, 10*ms)},
		"Begin of 6 keys":                     {contender{keys: keys, functionTime: 300 * ms, ownRetryDelay: 10 * ms}, perKey(50*ms, 10*ms)},
		"very slow Begin of 6 keys":           {contender{keys: keys, functionTime: 2500 * ms, ownRetryDelay: 10 * ms}, perKey(200*ms, 0)},
		"very slow Update beside slow Begins": {contender{keys: key, functionTime: 12000 * ms}, []*contender{{keys: key, functionTime: 300 * ms, ownRetryDelay: 10 * ms}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, slow := startContentionCluster(t), &test.slow
			slow.client = s.startClientWithShare(neverDelegate)
			for _, workers := range test.workers {
				workers.client = s.startClientWithShare(neverDelegate)
				workers.startWorkers(2)
			}
			s.scheduler.Advance(300 * ms)
			slow.startCall()
			timeout := 5*time.Second + 40*(slow.functionTime+slow.ownRetryDelay)
			for range 3 {
				slow.waitForCommits(t, 1, timeout)
			}
			t.Logf("%d commits in %d attempts", slow.commitCount, slow.attemptCount)
			for _, workers := range test.workers {
				workers.waitForCommits(t, 10, timeout)
			}
		})
	}
}

// Each stalled attempt is another caller's only one. An open turn may last 2 s, on a clock that runs slower.
func TestStalledAttemptsStopNobody(t *testing.T) {
	for _, meanInterval := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		t.Run(meanInterval.String(), func(t *testing.T) {
			t.Parallel()
			s, keys := startContentionCluster(t), makeCounterKeys(1)
			workers := (&contender{client: s.startClientWithShare(neverDelegate), keys: keys, functionTime: 30 * time.Millisecond}).startWorkers(2)
			stalledClient := s.startClientWithShare(neverDelegate)
			var startStall func()
			startStall = func() {
				stalled := &contender{client: stalledClient, keys: keys, functionTime: 5 * time.Second, ownRetryDelay: 10 * time.Millisecond}
				stalled.startCall()
				stalled.isStopped = true
				stalledClient.After(drawDuration(stalledClient.Rand(), 2*meanInterval), startStall)
			}
			startStall()
			require.Less(t, workers.measureLongestPause(2*time.Minute), 3*time.Second)
		})
	}
}

func TestCommitReleasesARangeTurn(t *testing.T) {
	s, inserters := startContentionCluster(t), newInserter(20*time.Millisecond, 0, "log/")
	inserters.client = s.startClientWithShare(neverDelegate)
	inserters.startWorkers(2)
	scanner := &contender{client: s.startClientWithShare(neverDelegate), keys: makeCounterKeys(1), scanPrefix: []byte("log/"), functionTime: 900 * time.Millisecond}
	scanner.startCall()
	scanner.isStopped = true
	scanner.waitForCommits(t, 1, time.Minute) // Its last turn has a timeout of 1.6 s.
	require.Less(t, inserters.measureLongestPause(time.Second), 100*time.Millisecond)
}

func TestRangeTurnOfAStalledUpdateExpires(t *testing.T) {
	s, inserters := startContentionCluster(t), newInserter(20*time.Millisecond, 0, "log/")
	inserters.client = s.startClientWithShare(neverDelegate)
	inserters.startWorkers(2)
	scanner := &contender{client: s.startClientWithShare(neverDelegate), keys: makeCounterKeys(1), scanPrefix: []byte("log/"), functionTime: 100 * time.Millisecond}
	for scanner.startCall(); scanner.attemptCount < 2; {
		s.scheduler.Advance(time.Millisecond)
	}
	scanner.functionTime = time.Hour
	pause := inserters.measureLongestPause(3 * time.Second)
	require.Greater(t, pause, 150*time.Millisecond)
	require.Less(t, pause, 300*time.Millisecond)
}

func TestRetryLoopOutsideTheInferredBoundsCommits(t *testing.T) {
	keys := makeCounterKeys(1)
	t.Run("long attempts", func(t *testing.T) {
		slow := &contender{keys: keys, ownRetryDelay: 10 * time.Millisecond, functionTime: 20 * time.Second}
		require.NoError(t, startContentionCluster(t).checkProgress(slow, &contender{keys: keys, functionTime: 500 * time.Millisecond}, 5*time.Minute))
	})
	t.Run("long delays", func(t *testing.T) {
		slow := &contender{keys: keys, ownRetryDelay: 4 * time.Second, functionTime: time.Second}
		fast := &contender{keys: keys, ownRetryDelay: 10 * time.Millisecond, functionTime: 100 * time.Millisecond}
		require.NoError(t, startContentionCluster(t).checkProgress(slow, fast, 2*time.Minute))
	})
}

func TestTurnOfAPeriodicLoopDoesNotCoverItsDelay(t *testing.T) {
	s, keys := startContentionCluster(t), makeCounterKeys(1)
	workers := &contender{client: s.startClientWithShare(neverDelegate), keys: keys, functionTime: 100 * time.Millisecond, ownRetryDelay: 10 * time.Millisecond}
	slow := &contender{client: s.startClientWithShare(neverDelegate), keys: keys, functionTime: time.Second, ownRetryDelay: 20 * time.Second}
	workers.startWorkers(2)
	slow.startCall()
	require.Less(t, workers.measureLongestPause(4*time.Minute), 2*time.Second)
	require.NotZero(t, slow.commitCount)
}

func TestSlowRetryLoopWithIrregularDelaysCommits(t *testing.T) {
	keys := makeCounterKeys(1)
	slow := &contender{keys: keys, ownRetryDelay: time.Second, functionTime: 5 * time.Second}
	slow.onAttempt = func(*coordinator.Txn) { slow.ownRetryDelay = time.Second + drawDuration(slow.Rand(), 5*time.Second) }
	require.NoError(t, startContentionCluster(t).checkProgress(slow, &contender{keys: keys, functionTime: 500 * time.Millisecond}, 5*time.Minute))
}

func TestLongAttemptThatOnlyWritesItsKeyCommits(t *testing.T) {
	keys := makeCounterKeys(1)
	slow := &contender{keys: keys, ownRetryDelay: 10 * time.Millisecond, functionTime: 20 * time.Second, write: (*coordinator.Txn).Delete}
	require.NoError(t, startContentionCluster(t).checkProgress(slow, &contender{keys: keys, functionTime: 500 * time.Millisecond}, 5*time.Minute))
}

// A renewal has at most rpc.MaxOtherKeyCount ranges.
func TestLongAttemptWithManyKeysCommits(t *testing.T) {
	for _, otherKeyCount := range []int{rpc.MaxOtherKeyCount - 1, rpc.MaxOtherKeyCount, 2 * rpc.MaxOtherKeyCount} {
		t.Run(fmt.Sprint(otherKeyCount), func(t *testing.T) {
			t.Parallel()
			keys := makeCounterKeys(1)
			slow := &contender{keys: keys, ownRetryDelay: 10 * time.Millisecond, functionTime: 20 * time.Second}
			slow.write = func(txn *coordinator.Txn, key []byte) error {
				for index := range otherKeyCount {
					mustSucceed(txn.Delete(fmt.Append(nil, "other", index)))
				}
				return txn.Delete(key)
			}
			require.NoError(t, startContentionCluster(t).checkProgress(slow, &contender{keys: keys, functionTime: 500 * time.Millisecond}, 5*time.Minute))
		})
	}
}

func TestLongAttemptThatUsesItsKeyLateCommits(t *testing.T) {
	keys := makeCounterKeys(1)
	slow := &contender{keys: keys, ownRetryDelay: 10 * time.Millisecond, functionTime: 20 * time.Second}
	slow.write = func(txn *coordinator.Txn, key []byte) error {
		slow.After(15*time.Second, func() { mustSucceed(txn.Delete(key)) })
		return nil
	}
	require.NoError(t, startContentionCluster(t).checkProgress(slow, &contender{keys: keys, functionTime: 500 * time.Millisecond}, 5*time.Minute))
}

// startUnrelatedConflicts runs two concurrent transactions from Begin on a new key with prefix once per interval. One
// of them conflicts, and has no rerun.
func (s *simulation) startUnrelatedConflicts(prefix string, interval, functionTime time.Duration) {
	client, keyCount := s.startClientWithShare(neverDelegate), 0
	var startConflict func()
	startConflict = func() {
		keyCount++
		pair := &contender{client: client, keys: [][]byte{fmt.Append(nil, prefix, keyCount)}, functionTime: functionTime, ownRetryDelay: time.Millisecond}
		pair.startCall()
		pair.startCall()
		pair.isStopped = true
		client.After(interval, startConflict)
	}
	startConflict()
}

// The leader gets conflicts on over 1,024 other keys between two failures of each loop.
func TestRetryLoopCommitsBesideConflictsOnUnrelatedKeys(t *testing.T) {
	const ms = time.Millisecond
	keys := [][]byte{[]byte("{tag}counter")}
	for name, slow := range map[string]*contender{
		"inferred turn": {keys: keys, functionTime: 2500 * ms, ownRetryDelay: 10 * ms},
		"periodic turn": {keys: keys, functionTime: 500 * ms, ownRetryDelay: 2500 * ms},
		"open turn":     {keys: keys, functionTime: 20 * ms, ownRetryDelay: 1400 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startContentionCluster(t)
			(&contender{client: s.startClientWithShare(neverDelegate), keys: keys, functionTime: 10 * ms}).startWorkers(2)
			s.startUnrelatedConflicts("{tag}unrelated/", ms, 10*ms)
			s.scheduler.Advance(2 * time.Second)
			slow.client = s.startClientWithShare(neverDelegate)
			slow.startCall()
			slow.waitForCommits(t, 1, 20*(slow.functionTime+slow.ownRetryDelay))
			t.Logf("committed in attempt %d", slow.attemptCount)
		})
	}
}
