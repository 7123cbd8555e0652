package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// slowDiskLoop delays each call of Go, and counts the reads of its space.
type slowDiskLoop struct {
	*eventloop.Scheduler
	delay                    time.Duration
	isOutsideLoop            bool
	readCount, loopReadCount int
}

func (l *slowDiskLoop) Go(work, done func()) {
	l.After(l.delay, func() {
		l.isOutsideLoop = true
		work()
		l.isOutsideLoop = false
		l.Post(done)
	})
}

type countingSpace struct {
	engine.Space
	loop *slowDiskLoop
}

func (s countingSpace) Get(key, buffer []byte) ([]byte, bool) {
	if s.loop.readCount++; !s.loop.isOutsideLoop {
		s.loop.loopReadCount++
	}
	return s.Space.Get(key, buffer)
}

// newSlowDiskHarness returns a leader that has the writes of populate on its disk, and only some latest values in memory.
func newSlowDiskHarness(t *testing.T, delay time.Duration, populate func(*Shard)) (*harness, *slowDiskLoop) {
	h := newHarness(t)
	loop := &slowDiskLoop{Scheduler: h.loop, delay: delay}
	h.follower = h.openShard(countingSpace{engine.NewMemory().Space(1), loop})
	populate(h.follower)
	h.changeLeader()
	h.leader.config.Loop = loop
	h.oracleCalls[0](h.leader.state.LeaseEnd()+1, nil)
	h.replicate()
	h.output, loop.readCount, loop.loopReadCount = nil, 0, 0
	return h, loop
}

func formatNumberedKey(index int) []byte { return fmt.Appendf(nil, "%sk%06d", localTag, index) }

func isProgressReport(line string) bool { return strings.Contains(line, "error QUEUED") }

// waitForResponses returns the first count responses other than QUEUED. It requires the silence of the leader to be
// shorter than that after which a router sends a request again.
func (h *harness) waitForResponses(count int) (responses []string) {
	for range 100_000 {
		h.output = nil
		require.True(h.t, h.loop.AdvanceUntil(rpc.MaxQueueTime, func() bool { return len(h.output) > 0 }), "no response for %v", rpc.MaxQueueTime)
		isOther := func(line string) bool { return isProgressReport(line) || strings.HasPrefix(line, "to ") }
		if responses = append(responses, slices.DeleteFunc(h.output, isOther)...); len(responses) >= count {
			return responses
		}
	}
	require.FailNow(h.t, "the leader sends only QUEUED")
	return nil
}

func putKeysAfterSnapshot(s *Shard) {
	s.store.Put([]byte(localTag+"a"), []byte("1"), 2)
	s.store.Put([]byte(localTag+"z"), []byte("2"), 2)
	for index := range 2000 {
		s.store.Put(formatNumberedKey(index), nil, 1<<40)
	}
}

func TestScanContinuesAfterKeysThatAreNewerThanItsSnapshot(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		h, _ := newSlowDiskHarness(t, 10*time.Millisecond, putKeysAfterSnapshot)
		scan, expected := &wire.ScanRequest{Ts: 10, Range: &wire.KeyRange{Start: []byte(localTag + "b")}, Limit: 1}, "scan: z=2"
		if isReverse {
			scan.Range, scan.Reverse, expected = &wire.KeyRange{End: []byte(localTag + "y")}, true, "scan: a=1"
		}
		h.sendLabelled("scan", &wire.Request{Body: &wire.Request_Scan{Scan: scan}})
		require.Contains(t, h.waitForResponses(1)[0], expected)
	}
}

func TestScanWaitsForALockAmongTheKeysThatItSkips(t *testing.T) {
	h, _ := newSlowDiskHarness(t, 10*time.Millisecond, putKeysAfterSnapshot)
	key := append(formatNumberedKey(20), 'x')
	h.sendLabelled("prewrite", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: 5, Primary: []byte(remoteTag + "primary"), Participants: []uint32{1, 2}, TtlMs: 10_000,
		Mutations: []*wire.Mutation{{Operation: wire.Operation_PUT, Key: key}},
	}}})
	h.replicate()
	held := h.leader.locks.GetLocks(key)
	require.NotNil(t, held, "%q", h.output)
	scan := &wire.ScanRequest{Ts: h.leader.state.LeaseEnd() - 1, Range: &wire.KeyRange{Start: []byte(localTag + "b")}, Limit: 1}
	h.sendLabelled("scan", &wire.Request{Body: &wire.Request_Scan{Scan: scan}})
	require.Equal(t, []string{"scan: error BLOCKED"}, h.waitForResponses(1))
}

const overwriteCount = 400

// overwriteKeys gives each of keys the value "old" at timestamp 2, and then overwriteCount values of an undo chunk each.
func overwriteKeys(keys ...string) func(*Shard) {
	return func(s *Shard) {
		value := make([]byte, 32<<10)
		for _, key := range keys {
			s.store.Put([]byte(localTag+key), []byte("old"), 2)
			commitTS := keyspace.Timestamp(20)
			for range overwriteCount {
				commitTS += commitTS/64 + 1 // Closer writes would get skip links, which those of evicted values lack.
				s.store.Put([]byte(localTag+key), value, commitTS)
			}
		}
	}
}

// fillDeferredBlocks makes the next checkpoint write back the earlier large values, which Open then does not cache.
func fillDeferredBlocks(s *Shard) {
	for index := range 600 {
		s.store.Put(formatNumberedKey(index), make([]byte, 32<<10), 200_000)
	}
}

func TestLongReadsReportProgressWhileTheyRunOrWait(t *testing.T) {
	h, _ := newSlowDiskHarness(t, time.Second, overwriteKeys("a"))
	for range maxRunningPreloads {
		h.sendRead("a")
	}
	h.sendLabelled("scan", &wire.Request{Body: &wire.Request_Scan{Scan: &wire.ScanRequest{Ts: 10, Range: &wire.KeyRange{}, Limit: 1}}})
	h.loop.Advance(rpc.MaxQueueTime)
	require.Contains(t, h.output, "a: error QUEUED")
	require.Contains(t, h.output, "scan: error QUEUED")
	responses := h.waitForResponses(maxRunningPreloads + 1)
	require.Contains(t, responses[0], "a: old")
	require.Contains(t, responses[maxRunningPreloads], "scan: a=old")
}

func TestReadFromAHungDiskReportsNoProgress(t *testing.T) {
	h, _ := newSlowDiskHarness(t, time.Hour, overwriteKeys("a"))
	h.sendRead("a")
	h.loop.Advance(time.Minute)
	require.False(t, slices.ContainsFunc(h.output, isProgressReport))
}

func TestLongReadEndsWhenItsSnapshotExpires(t *testing.T) {
	h, loop := newSlowDiskHarness(t, time.Second, overwriteKeys("a"))
	h.sendRead("a")
	h.leader.SetWatermarks(&wire.Watermarks{SafePoint: 11})
	h.replicate()
	require.Equal(t, []string{"a: error TXN_TOO_OLD"}, h.waitForResponses(1))
	require.Less(t, loop.readCount, overwriteCount/2)
}

func TestLongValidationReportsProgress(t *testing.T) {
	h, _ := newSlowDiskHarness(t, time.Second, func(s *Shard) {
		for index := range 2000 {
			s.store.Put(formatNumberedKey(index), nil, 2)
		}
		s.store.Put([]byte(localTag+"z"), nil, 11)
		s.store.SetSafePoint(2)
	})
	validate := &wire.ValidateRequest{StartTs: 10, CommitTs: 12, Ranges: []*wire.KeyRange{{End: []byte(localTag + "y")}}}
	h.sendLabelled("validate", &wire.Request{Body: &wire.Request_Validate{Validate: validate}})
	require.Equal(t, []string{"validate: ok"}, h.waitForResponses(1))
	require.Greater(t, h.loop.Now(), rpc.MaxQueueTime)
}

// overwriteAndCheckpoint writes key at commitTS, and invalidates the latest values of all running preloads.
func (h *harness) overwriteAndCheckpoint(key string, commitTS keyspace.Timestamp) {
	h.leader.store.Put([]byte(localTag+key), make([]byte, 32<<10), commitTS)
	write, end := h.leader.BeginCheckpoint()
	batch := h.leader.config.Space.NewBatch()
	write(batch)
	batch.Commit()
	end()
}

func TestHistoryIsReadOnceAndOutsideTheLoopDespiteCheckpoints(t *testing.T) {
	read := &wire.Request{Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 10, Keys: [][]byte{[]byte(localTag + "a")}}}}
	scan := &wire.Request{Body: &wire.Request_Scan{Scan: &wire.ScanRequest{Ts: 10, Range: &wire.KeyRange{}, Limit: 1}}}
	for _, request := range []*wire.Request{read, scan} {
		h, loop := newSlowDiskHarness(t, time.Second, func(s *Shard) {
			overwriteKeys("a")(s)
			fillDeferredBlocks(s)
		})
		h.sendLabelled("request", request)
		h.loop.Advance(1500 * time.Millisecond)
		h.overwriteAndCheckpoint("other", 300_000)
		require.Contains(t, h.waitForResponses(1)[0], "old")
		require.Less(t, loop.readCount, overwriteCount*3/2)
		require.Less(t, loop.loopReadCount, 10)
	}
}

func TestReadEndsBeforeAKeyWhoseHistoryIsNotPreloaded(t *testing.T) {
	h, loop := newSlowDiskHarness(t, time.Millisecond, func(s *Shard) {
		overwriteKeys("a", "b")(s)
		s.store.Put([]byte(localTag+"a"), make([]byte, maxResponseSize), 100_000) // It fills a preload.
		fillDeferredBlocks(s)
	})
	keys := [][]byte{[]byte(localTag + "a"), []byte(localTag + "b")}
	h.sendLabelled("read", &wire.Request{Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 10, Keys: keys}}})
	require.Equal(t, []string{"read: old (changed)"}, h.waitForResponses(1))
	require.Less(t, loop.loopReadCount, 10)
}
