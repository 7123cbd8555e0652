package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each round writes some keys, with deltas out of order, and then checkpoints or reopens the store. The expected
// results come from a store that never checkpoints, and so has no stored chainStart.
func TestScansThatSkipToStoredChainStartsMatchAResidentStore(t *testing.T) {
	const keyCount, roundCount, roundDuration = 40, 12, 4
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		store, _ := openStore(int64(random.IntN(4) << 12))
		reference, _ := openStore(ampleLimit)
		var safePoint Timestamp
		for now := Timestamp(1); now < roundCount*roundDuration; now += roundDuration {
			store.allowsStateParts = random.IntN(8) > 0
			for index := range keyCount {
				key, operation := formatKey(index), random.IntN(6)
				for _, s := range []*Store{store, reference} {
					switch operation {
					case 0:
						s.Delete(key, now)
					case 1, 2:
						s.Put(key, encodeCounter(int(now)), now)
						if operation == 2 {
							s.Add(key, 100, now+2)
						}
					case 3:
						s.Add(key, 1000, now+3)
						s.Add(key, 10000, now+1)
					}
				}
			}
			if random.IntN(4) == 0 {
				safePoint += Timestamp(random.IntN(int(now - safePoint)))
			}
			if store.SetSafePoint(safePoint); random.IntN(3) == 0 {
				runCheckpoint(store)
			} else {
				store = reopenStore(store)
			}
		}
		for ts := safePoint; ts <= roundCount*roundDuration; ts++ {
			options := ScanOptions{TS: ts, ExpectedCount: maxFillKeys}
			expected, _ := scanPairs(reference, options, keyCount)
			actual, _ := scanPairs(store, options, keyCount)
			require.Equal(t, expected, actual, "seed %d, ts %d", seed, ts)
		}
	}
}
