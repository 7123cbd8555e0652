package mvcc

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// BenchmarkBacklog models a quarter of a node that runs `bench jobqueue --backlog 1000000` at
// 40,000 txn/s, with that workload's keys.
const (
	backlogStoreCount    = 4
	backlogJobsPerSecond = 2000
	backlogReadyJobs     = 250_000
	backlogFinishedJobs  = 60 * backlogJobsPerSecond
	backlogTenantCount   = 7500
	backlogBatchSize     = 16 // The writes that one Raft entry brings to a store.
)

type backlogWrite struct {
	key, value []byte // A nil value deletes the key, and a counter's value adds to it.
	commitTS   Timestamp
}

type backlogNode struct {
	stores  [backlogStoreCount]*Store
	pending [backlogStoreCount][]backlogWrite
	payload []byte
	now     Timestamp // The number of the job that is being enqueued.
	keys    [][]byte
}

func mixBits(number uint64) uint64 { return rand.NewPCG(number, number).Uint64() }

// selectTenant approximates a Zipf distribution.
func selectTenant(job uint64) uint64 {
	return uint64(math.Pow(backlogTenantCount, float64(mixBits(job)>>11)/(1<<53)))
}

func makeRecordKey(kind byte, job uint64) []byte {
	key := append(append(make([]byte, 0, 32), "q/m20079t/"...), kind)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, mixBits(^job)), job)
}

func makeTagKey(kind string, tag uint64) []byte {
	return append(strconv.AppendUint(append(append(make([]byte, 0, 64), "q/m20079t/{"...), kind...), tag, 10), '}')
}

func makeEntryKey(kind string, tag, time, job uint64) []byte {
	key := binary.BigEndian.AppendUint64(makeTagKey(kind, tag), time*500_000)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, mixBits(^job)), job)
}

func (n *backlogNode) write(tag uint64, key, value []byte) {
	index := mixBits(tag) % backlogStoreCount
	n.pending[index] = append(n.pending[index], backlogWrite{key, value, n.now})
	if len(n.pending[index]) == backlogBatchSize {
		n.applyWrites(n.stores[index], n.pending[index])
		n.pending[index] = n.pending[index][:0]
	}
}

func (n *backlogNode) applyWrites(store *Store, writes []backlogWrite) {
	n.keys = n.keys[:0]
	for _, write := range writes {
		n.keys = append(n.keys, write.key)
	}
	store.Prefetch(n.keys, len(n.keys))
	for index, write := range writes {
		switch {
		case write.value == nil:
			store.Delete(write.key, write.commitTS)
		case len(write.value) == 0:
			store.Add(write.key, 1, write.commitTS)
		default:
			store.Put(write.key, write.value, write.commitTS)
		}
		startTS := write.commitTS*backlogBatchSize + uint64(index)
		if _, found := store.GetOutcome(startTS); !found {
			store.PutOutcome(Outcome{startTS, startTS + 5000, true, index%4 == 0, mixBits(startTS), mixBits(^startTS), []uint32{1, 4, 7, 9}, nil})
		}
	}
}

func (n *backlogNode) putJob(job uint64) {
	n.write(job, makeRecordKey('j', job), n.payload[mixBits(job)%(1<<22):][:100+mixBits(job+1)%500])
}

func (n *backlogNode) addToCounters(job uint64, states string) {
	for _, state := range []byte(states) {
		n.write(^selectTenant(job), append(makeTagKey("c0:", selectTenant(job)), state), []byte{})
	}
}

// scanHead reads on a third of the calls, as a node leads a third of its shards.
func (n *backlogNode) scanHead(kind string, tag uint64) {
	if n.now%3 == 0 {
		options := ScanOptions{Start: makeTagKey(kind, tag), End: makeEntryKey(kind, tag, n.now, 0), TS: n.now, SkipChanged: true}
		n.stores[mixBits(tag)%backlogStoreCount].Scan(options, func(_, _ []byte) bool { return false })
	}
}

// advanceJobs takes one job through each transition.
func (n *backlogNode) advanceJobs() {
	n.now++
	tenant := n.payload[:4]
	n.putJob(n.now)
	n.write(selectTenant(n.now), makeEntryKey("r0:", selectTenant(n.now), n.now, n.now), tenant)
	n.addToCounters(n.now, "r")
	if job := n.now - backlogReadyJobs; job < n.now {
		n.scanHead("r0:", selectTenant(job))
		if n.now%3 == 0 {
			n.stores[mixBits(job)%backlogStoreCount].Get(makeRecordKey('j', job), n.now)
		}
		n.putJob(job)
		n.write(selectTenant(job), makeEntryKey("r0:", selectTenant(job), job, job), nil)
		n.write(^job, makeRecordKey('l', job), n.payload[:17])
		n.write(job%256, makeEntryKey("x", job%256, job, job), tenant)
		n.addToCounters(job, "rx")
	}
	if job := n.now - backlogReadyJobs - backlogJobsPerSecond/2; job < n.now {
		n.write(^job, makeRecordKey('l', job), n.payload[:17])
		n.write(job%256, makeEntryKey("x", job%256, job, job), nil)
		n.write(job%256, makeEntryKey("x", job%256, job+backlogJobsPerSecond/2, job), tenant)
	}
	if job := n.now - backlogReadyJobs - backlogJobsPerSecond; job < n.now {
		n.putJob(job)
		n.write(^job, makeRecordKey('l', job), nil)
		n.write(job%256, makeEntryKey("x", job%256, job+backlogJobsPerSecond/2, job), nil)
		n.write(job%256, makeEntryKey("f", job%256, job, job), tenant)
		n.addToCounters(job, "xf")
	}
	if job := n.now - backlogReadyJobs - backlogFinishedJobs; job < n.now {
		n.scanHead("f", job%256)
		n.write(job, makeRecordKey('j', job), nil)
		n.write(job%256, makeEntryKey("f", job%256, job, job), nil)
		n.addToCounters(job, "f")
	}
}

// BenchmarkBacklog times one job, and needs -benchtime 400000x to include its compactions.
func BenchmarkBacklog(b *testing.B) {
	const retentionJobs, checkpointJobs = 10 * backlogJobsPerSecond, 16 * backlogJobsPerSecond
	pebble, err := engine.OpenPebble(engine.PebbleConfig{Directory: b.TempDir(), MemoryLimit: 640 << 20})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, pebble.Close()) })
	reporter := &benchmarkNode{b: b, budget: NewBudget(1728 << 20 / 4)}
	node := &backlogNode{payload: make([]byte, 1<<23)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(node.payload)
	for index := range node.stores {
		node.stores[index], _ = Open(pebble.Space(engine.SpaceID(index+1)), reporter.budget)
	}
	reporter.measure(backlogReadyJobs+backlogFinishedJobs, func(uint64) {
		node.advanceJobs()
		for index, store := range node.stores {
			if node.now%backlogJobsPerSecond == 0 && node.now > retentionJobs {
				store.SetSafePoint(node.now - retentionJobs)
				store.DropOutcomes((node.now-retentionJobs)*backlogBatchSize, 0)
			}
			if node.now%checkpointJobs == uint64(index*checkpointJobs/backlogStoreCount) || store.NeedsCheckpoint() {
				reporter.checkpoint(store)
				pebble.Flush()
			}
		}
	})
}
