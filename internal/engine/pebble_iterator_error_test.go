package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatNumberedKey(index int) []byte { return fmt.Appendf(nil, "key%03d", index) }

// readRandomly returns the results of a few reads, which depend only on seed and the content of space.
func readRandomly(space Space, seed uint64, keyCount int) (results []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	key := formatNumberedKey(random.IntN(keyCount))
	iterator := space.NewIterator(nil, nil)
	defer iterator.Close()
	var found bool
	switch random.IntN(6) {
	case 0:
		value, _ := space.Get(key, nil)
		return []string{string(value)}
	case 1:
		return []string{fmt.Sprint(iterator.SeekExact(key), iterator.SeekExact(formatNumberedKey(random.IntN(keyCount))))}
	case 2:
		found = iterator.First()
	case 3:
		found = iterator.Last()
	case 4:
		found = iterator.SeekGE(key)
	case 5:
		found = iterator.SeekLT(key)
	}
	for forwardRatio := random.Float64(); found && len(results) < 20; {
		results = append(results, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
		if random.Float64() < forwardRatio {
			found = iterator.Next()
		} else {
			found = iterator.Prev()
		}
	}
	return results
}

func TestReadsFailOrAreCorrectDuringReadErrors(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	var failureCount, successCount int
	for seed := range uint64(20) {
		var isFailing atomic.Bool
		engine := openWithReadErrors(t, func() bool { return isFailing.Load() && rand.IntN(5) == 0 })
		engine.scheduler.isEnabled.Store(false)
		reference := openWithReadErrors(t, func() bool { return false })
		for _, target := range []*Pebble{engine, reference} {
			random := rand.New(rand.NewPCG(seed, 0))
			for round := range 3 {
				batch := target.Space(1).NewBatch()
				for range keyCount / 2 {
					batch.Set(formatNumberedKey(random.IntN(keyCount)), []byte(strings.Repeat(fmt.Sprint(round), 1000)))
					batch.Delete(formatNumberedKey(random.IntN(keyCount)))
				}
				start := random.IntN(keyCount)
				batch.DeleteRange(formatNumberedKey(start), formatNumberedKey(start+10))
				batch.Commit()
				target.Flush()
			}
		}
		isFailing.Store(true)
		for index := range uint64(100) {
			var actual []string
			if CatchDamage(func() { actual = readRandomly(engine.Space(1), seed<<8|index, keyCount) }) != nil {
				failureCount++
				continue
			}
			successCount++
			require.Equal(t, readRandomly(reference.Space(1), seed<<8|index, keyCount), actual, "seed %d, read %d", seed, index)
		}
		isFailing.Store(false)
		require.NoError(t, engine.Close())
		require.NoError(t, reference.Close())
	}
	require.Positive(t, failureCount)
	require.Positive(t, successCount)
}
