package jobqueue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/queue/layout"
)

func TestWorkersPauseOnlyAfterPassingTheLastDueEntry(t *testing.T) {
	for passedCount, isPauseExpected := range map[int]bool{maxPassedCount - 1: true, maxPassedCount: false} {
		filter := outageFilter{heads: &passedHeadTable{byPrefix: map[string]passedHead{}}, prefix: []byte("prefix")}
		for range passedCount {
			filter.passEntry(layout.StoredEntry{Key: []byte("key")})
		}
		filter.recordHead()
		require.Equal(t, isPauseExpected, !filter.head.blockedUntil.IsZero(), "after %d passed entries", passedCount)
	}
}
