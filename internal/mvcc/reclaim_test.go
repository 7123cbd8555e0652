package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// overlappedCheckpointer ends each checkpoint checkpointSteps calls after its start, or when the store is full.
type overlappedCheckpointer struct {
	store           *Store
	checkpointSteps int
	remainingSteps  int
	end             func()
}

func (c *overlappedCheckpointer) advanceCheckpoint() {
	if c.remainingSteps--; c.end != nil && (c.remainingSteps <= 0 || c.store.IsFull()) {
		c.end()
		c.end = nil
	}
	if c.store.NeedsCheckpoint() {
		write, end := c.store.BeginCheckpoint(nil)
		batch := c.store.space.NewBatch()
		write(batch)
		batch.Commit()
		c.end, c.remainingSteps = end, c.checkpointSteps
	}
}

// The first deletions never change or expire, so every checkpoint may defer their tombstones.
func TestDeletionsStayNearLimitWithPinnedSafePoint(t *testing.T) {
	const limit, keyCount, pinnedTS, writeCount = 256 << 10, 200, 1, 24_000
	formatLongKey := func(index, length int) []byte { return fmt.Appendf(nil, "long/%0*d", length, index) }
	toggleKey := func(store *Store, key []byte, random *rand.Rand, ts Timestamp) {
		if random.IntN(2) == 0 {
			store.Put(key, []byte("new"), ts)
		} else {
			store.Delete(key, ts)
		}
	}
	workloads := map[string]func(store *Store, random *rand.Rand, ts Timestamp){
		"stored keys": func(store *Store, random *rand.Rand, ts Timestamp) {
			toggleKey(store, formatKey(1+random.IntN(keyCount-1)), random, ts)
		},
		"new long keys": func(store *Store, random *rand.Rand, ts Timestamp) {
			toggleKey(store, formatLongKey(random.IntN(10), 1000), random, ts)
		},
		"distinct keys": func(store *Store, _ *rand.Rand, ts Timestamp) {
			store.Delete(formatLongKey(int(ts), 200), ts)
		},
	}
	for name, write := range workloads {
		for _, checkpointSteps := range []int{1, 500} {
			t.Run(fmt.Sprintf("%s/%d steps per checkpoint", name, checkpointSteps), func(t *testing.T) {
				store, _ := openStore(limit)
				for index := range keyCount {
					store.Put(formatKey(index), encodeCounter(index), pinnedTS)
				}
				store.SetSafePoint(pinnedTS)
				runCheckpoint(store)
				expected, _ := scanPairs(store, ScanOptions{TS: pinnedTS}, math.MaxInt)
				require.Len(t, expected, keyCount)

				store.Delete(formatKey(0), pinnedTS+1)
				store.Delete([]byte("absent"), pinnedTS+1)
				checkpointer := overlappedCheckpointer{store: store, checkpointSteps: checkpointSteps}
				random, peakUsage := rand.New(rand.NewPCG(1, 1)), int64(0)
				for index := range writeCount {
					write(store, random, Timestamp(pinnedTS+2+index))
					checkpointer.advanceCheckpoint()
					peakUsage = max(peakUsage, store.budget.Usage())
				}
				require.Less(t, peakUsage, int64(2*limit))
				store.checkInvariants()
				actual, _ := scanPairs(store, ScanOptions{TS: pinnedTS}, math.MaxInt)
				require.Equal(t, expected, actual)
			})
		}
	}
}

func TestManifestStaysSmallWithPinnedSafePoint(t *testing.T) {
	const checkpointCount = 3000
	store, space := openStore(ampleLimit)
	for index := 1; index <= checkpointCount; index++ {
		store.Put(formatKey(0), encodeCounter(index), Timestamp(index))
		runCheckpoint(store)
	}
	require.Less(t, len(store.encodeManifest(formatVersion)), 2<<10)

	const safePoint = checkpointCount / 2
	store.SetSafePoint(safePoint)
	store = reopenStore(store)
	require.InEpsilon(t, checkpointCount-safePoint, countKeys(space, undoPrefix), 0.05)
	for ts := safePoint; ts <= checkpointCount; ts += 100 {
		require.Equal(t, encodeCounter(ts), store.Get(formatKey(0), Timestamp(ts)).Value)
	}
}
