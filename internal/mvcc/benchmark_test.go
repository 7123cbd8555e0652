package mvcc

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// The benchmarks model a node with 500,000 writes per second. Each write takes one timestamp.
const (
	benchmarkStoreCount = 16
	benchmarkLimit      = 1536 << 20
	ticksPerSecond      = 500_000
	retentionTicks      = 10 * ticksPerSecond
	checkpointTicks     = 30 * ticksPerSecond
)

// benchmarkNode runs stores on Pebble. Its checkpoints are synchronous, so ns/op includes them.
type benchmarkNode struct {
	b        *testing.B
	budget   *Budget
	stores   [benchmarkStoreCount]*Store
	random   *rand.Rand
	now      Timestamp
	isPinned bool
	key      []byte

	maxStall time.Duration // Of BeginCheckpoint and end.
}

func newBenchmarkNode(b *testing.B, limit int64) *benchmarkNode {
	pebble, err := engine.OpenPebble(engine.PebbleConfig{
		Directory: b.TempDir(), MemoryLimit: 1 << 30, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { panic(err) },
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, pebble.Close()) })
	node := &benchmarkNode{b: b, budget: NewBudget(limit), random: rand.New(rand.NewPCG(1, 2))}
	for index := range node.stores {
		node.stores[index], _ = Open(pebble.Space(engine.SpaceID(index+1)), node.budget)
	}
	return node
}

// tick returns the next timestamp, after the periodic work that is due.
func (n *benchmarkNode) tick() Timestamp {
	const maintenanceTicks = ticksPerSecond / 100
	if n.now++; n.now%maintenanceTicks != 0 {
		return n.now
	}
	for index, store := range n.stores {
		if expired := n.now - min(n.now, retentionTicks); !n.isPinned && n.now%(ticksPerSecond/2) == 0 {
			store.SetSafePoint(expired)
			store.DropOutcomes(expired, 0)
		}
		isDue := (n.now/maintenanceTicks)%(checkpointTicks/maintenanceTicks) == Timestamp(index*checkpointTicks/maintenanceTicks/benchmarkStoreCount)
		if isDue || store.NeedsCheckpoint() {
			n.checkpoint(store)
		}
	}
	return n.now
}

func (n *benchmarkNode) checkpoint(store *Store) {
	start := time.Now()
	write, end := store.BeginCheckpoint(nil)
	n.maxStall = max(n.maxStall, time.Since(start))
	batch := store.space.NewBatch()
	write(batch)
	batch.Commit()
	start = time.Now()
	end()
	n.maxStall = max(n.maxStall, time.Since(start))
}

// locate returns a key with a tag, which is valid until the next call, and its store.
func (n *benchmarkNode) locate(kind string, tag, sequence uint64) (*Store, []byte) {
	n.key = append(append(n.key[:0], '{'), kind...)
	n.key = append(binary.BigEndian.AppendUint64(n.key, tag), "}/"...)
	n.key = binary.BigEndian.AppendUint64(n.key, sequence)
	return n.stores[tag%benchmarkStoreCount], n.key
}

func (n *benchmarkNode) put(kind string, tag, sequence uint64, value []byte) {
	store, key := n.locate(kind, tag, sequence)
	store.ChangedSince(key, n.now)
	if len(value) >= 16 {
		binary.LittleEndian.PutUint64(value, n.random.Uint64())
		binary.LittleEndian.PutUint64(value[8:], n.random.Uint64())
	}
	store.Put(key, value, n.tick())
}

func (n *benchmarkNode) delete(kind string, tag, sequence uint64) {
	store, key := n.locate(kind, tag, sequence)
	store.ChangedSince(key, n.now)
	store.Delete(key, n.tick())
}

// measure runs operation warmupCount times and then times it. cpu-ns/op is the CPU time of the
// process, which includes Pebble's background work and the garbage collector.
func (n *benchmarkNode) measure(warmupCount uint64, operation func(index uint64)) {
	for index := range warmupCount {
		operation(index)
	}
	startCPU, startBytes := getProcessUsage(n.b)
	for index := warmupCount; n.b.Loop(); index++ {
		operation(index)
	}
	endCPU, endBytes := getProcessUsage(n.b)
	n.b.ReportMetric(float64(endCPU-startCPU)/float64(n.b.N), "cpu-ns/op")
	n.b.ReportMetric(float64(endBytes-startBytes)/float64(n.b.N), "written-B/op")
	n.b.ReportMetric(float64(n.budget.Usage()>>20), "MiB")
	n.b.ReportMetric(float64(n.maxStall.Microseconds()), "stall-µs")
}

func getProcessUsage(b *testing.B) (cpuNanoseconds, writtenBytes int64) {
	const blockSize = 512
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano(), usage.Oublock * blockSize
}

// BenchmarkOverwrite needs -benchtime 30000000x to include two checkpoints of each store.
func BenchmarkOverwrite(b *testing.B) {
	for _, keyCount := range []uint64{1_000_000, 100_000_000} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			node, value := newBenchmarkNode(b, benchmarkLimit), make([]byte, 75)
			node.measure(retentionTicks, func(uint64) { node.put("job/", node.random.Uint64N(keyCount), 0, value) })
		})
	}
}

func BenchmarkBulkLoad(b *testing.B) {
	node, value := newBenchmarkNode(b, benchmarkLimit/6), make([]byte, 75)
	node.measure(0, func(index uint64) { node.put("job/", index, 0, value) })
}

// BenchmarkGarbageCollection times one cycle of the Go collector beside 16 million cached keys.
func BenchmarkGarbageCollection(b *testing.B) {
	store, _ := openStore(8 << 30)
	key, value := make([]byte, 24), make([]byte, 76)
	for index := range uint64(16 << 20) {
		binary.LittleEndian.PutUint64(key, index)
		store.Put(key, value, 1)
	}
	store.SetSafePoint(1)
	runtime.GC()
	for b.Loop() {
		runtime.GC()
	}
	runtime.KeepAlive(store)
}

// BenchmarkJobQueue times one job: 10 writes, of which 3 create and 3 delete a key, a head scan
// and a scan of a queue that is usually empty.
func BenchmarkJobQueue(b *testing.B) {
	const tenantCount, stageJobs = 30_000, ticksPerSecond / 10
	node, value := newBenchmarkNode(b, benchmarkLimit), make([]byte, 250)
	getTenant := func(job uint64) uint64 { return (job * 0x9e3779b97f4a7c15 >> 32) % tenantCount }
	var end []byte
	scanHead := func(tenant uint64) {
		_, key := node.locate("ready/", tenant, math.MaxUint64)
		end = append(end[:0], key...)
		store, start := node.locate("ready/", tenant, 0)
		store.ScanBlocking(ScanOptions{Start: start, End: end, TS: node.now, SkipChanged: true}, func(_, _ []byte) bool { return false })
	}
	add := func(job uint64) {
		store, key := node.locate("count/", getTenant(job), 0)
		store.Add(key, 1, node.tick())
	}
	node.measure(checkpointTicks/10, func(index uint64) {
		enqueued := index + 3*stageJobs
		claimed, completed := enqueued-stageJobs, enqueued-2*stageJobs
		node.put("job/", enqueued, 0, value)
		node.put("ready/", getTenant(enqueued), enqueued, nil)
		add(enqueued)
		scanHead(getTenant(claimed))
		node.delete("ready/", getTenant(claimed), claimed)
		node.put("job/", claimed, 0, value)
		node.put("lease/", claimed%1024, claimed, nil)
		node.delete("lease/", completed%1024, completed)
		node.put("job/", completed, 0, value)
		add(completed)
		node.delete("job/", index, 0)
		scanHead(node.random.Uint64N(tenantCount))
	})
}

// BenchmarkOutcome times a failed lookup and a put, with StartTS up to 10 ms out of order.
func BenchmarkOutcome(b *testing.B) {
	node, participants := newBenchmarkNode(b, benchmarkLimit), []uint32{1, 4, 7, 9, 15}
	node.measure(retentionTicks, func(index uint64) {
		store, startTS := node.stores[index%benchmarkStoreCount], node.tick()^(index>>12*0x9e37%4096)
		if _, found := store.GetOutcome(startTS); !found {
			store.PutOutcome(Outcome{startTS, startTS + 5000, true, index%5 == 0, node.random.Uint64(), node.random.Uint64(), participants, nil})
		}
	})
}

func BenchmarkGet(b *testing.B) {
	const keyCount = 1_000_000
	node, value := newBenchmarkNode(b, benchmarkLimit), make([]byte, 75)
	for index := range uint64(keyCount) {
		node.put("job/", index, 0, value)
	}
	node.measure(0, func(uint64) {
		store, key := node.locate("job/", node.random.Uint64N(keyCount), 0)
		store.Get(key, node.now)
	})
}

// BenchmarkAgedQueue reads a queue and a counter with a long history, all above the safe point.
func BenchmarkAgedQueue(b *testing.B) {
	for _, age := range []uint64{1, 5_000_000} {
		node := newBenchmarkNode(b, benchmarkLimit/6)
		node.isPinned = true
		store, counter := node.stores[0], []byte("counter")
		options := ScanOptions{Start: []byte("{ready/"), End: []byte("{ready0"), SkipChanged: true}
		scanHead := func(uint64) {
			options.TS = node.now
			store.ScanBlocking(options, func(_, _ []byte) bool { return false })
		}
		node.put("ready/", 0, 0, nil)
		for index := range age {
			node.put("ready/", 0, index+1, nil)
			scanHead(index)
			node.delete("ready/", 0, index)
			store.Add(counter, 1, node.tick())
		}
		run := func(name string, operation func(uint64)) {
			b.Run(fmt.Sprintf("age=%d/%s", age, name), func(b *testing.B) {
				node.b = b
				node.measure(1, operation)
			})
		}
		run("Scan", scanHead)
		run("FindChange", func(uint64) { store.FindChange(options.Start, options.End, node.now-1) })
		run("Get", func(uint64) { store.Get(counter, node.now) })
		run("GetOld", func(uint64) { store.Get(counter, node.random.Uint64N(node.now)) })
	}
}
