package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeeds(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(seed, nil)
			require.NoError(t, result.Err, "replay with: go run ./test/cmd/sim --seed %d --count 1 --log", seed)
			require.Positive(t, result.Coverage["client was told committed"])
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, Run(seed, nil).TraceHash, Run(seed, nil).TraceHash)
		})
	}
}
