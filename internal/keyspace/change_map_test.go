package keyspace

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangeMapMissesNoChange(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() []byte {
			key := bytes.Repeat([]byte{0xff}, random.IntN(2)*(maxStepStartSize-3))
			for range 1 + random.IntN(6) {
				key = append(key, []byte{0, 1, 'a', 0xff}[random.IntN(4)])
			}
			return key
		}
		changes, versionsByKey := NewChangeMap(0), map[string]uint64{}
		for count := range uint64(2000) {
			key, version := drawKey(), 1+count>>(seed%12)
			if end := drawKey(); random.IntN(200) == 0 && bytes.Compare(key, end) < 0 {
				changes.MarkRange(key, end, version)
			} else {
				changes.MarkKey(key, version)
			}
			versionsByKey[string(key)] = version
			require.LessOrEqual(t, len(changes), maxChangeSteps)
		}
		require.Empty(t, changes[0].Start)
		for index := 1; index < len(changes); index++ {
			require.Negative(t, bytes.Compare(changes[index-1].Start, changes[index].Start))
			require.NotEqual(t, changes[index-1].Version, changes[index].Version)
		}
		for key, version := range versionsByKey {
			changed, _ := changes.FindChange([]byte(key), version-1)
			require.Equal(t, key, string(changed), "seed %d", seed)
		}
	}
}

func TestChangeMapSeparatesUnchangedRangeFromChangedOnes(t *testing.T) {
	changes, random := NewChangeMap(0), rand.New(rand.NewPCG(1, 0))
	for index := range 10_000 {
		changes.MarkKey(fmt.Appendf(nil, "orders/%08d", index), 1)
	}
	for count := range uint64(10_000) {
		changes.MarkKey(fmt.Appendf(nil, "accounts/%08d", random.IntN(10_000)), 2+count/100)
		changes.MarkKey(fmt.Appendf(nil, "orders/%08d", 10_000+count), 2+count/100)
	}
	changed, found := changes.FindChange([]byte("orders/"), 1)
	require.True(t, found)
	require.True(t, slices.IsSorted([]string{"orders/00009000", string(changed), "orders/00010000"}), "the first change is %q", changed)
	_, found = changes.FindChange(nil, 101)
	require.False(t, found)
}
