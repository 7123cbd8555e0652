package locktable

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashTableAgreesWithSetWhileResizing(t *testing.T) {
	const elementCount = 10_000
	random := rand.New(rand.NewPCG(1, 2))
	var table hashTable[int]
	nodes, isPresent := make([]hashNode[int], elementCount), make([]bool, elementCount)
	for _, presentFraction := range []float64{0.9, 0.001, 0.5, 0} {
		for index := range nodes {
			switch expected := random.Float64() < presentFraction; {
			case expected && !isPresent[index]:
				nodes[index], isPresent[index] = hashNode[int]{hash: uint64(index / 3), element: new(index)}, true
				table.insert(&nodes[index])
			case !expected && isPresent[index]:
				table.remove(&nodes[index])
				isPresent[index] = false
			}
		}
		for index, expected := range isPresent {
			require.Equal(t, expected, table.find(uint64(index/3), func(element *int) bool { return *element == index }) != nil)
		}
	}
	require.LessOrEqual(t, len(table.buckets), 16*minBucketCount)
}
