package jobqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkersPauseOnlyAfterPassingTheLastDueEntry(t *testing.T) {
	for passedCount, isPauseExpected := range map[int]bool{maxPassedCount - 1: true, maxPassedCount: false} {
		filter := outageFilter{heads: new(passedHeadTable), prefix: []byte("prefix")}
		for range passedCount {
			filter.passEntry(storedEntry{key: []byte("key")})
		}
		filter.recordHead()
		require.Equal(t, isPauseExpected, !filter.head.blockedUntil.IsZero(), "after %d passed entries", passedCount)
	}
}
