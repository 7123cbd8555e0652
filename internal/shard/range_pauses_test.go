package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The pauses of the narrow ranges are staggered, so one of them always lasts unless the older ticket delays their turns.
func TestWideRangeGetsATurnBesidePausesOfNarrowRanges(t *testing.T) {
	const timeout = 100 * time.Millisecond
	for name, narrowRangeCount := range map[string]int{"recurring ranges": 2, "new ranges": 1000} {
		t.Run(name, func(t *testing.T) {
			var table rangePauseTable
			var now time.Duration
			tryStartTurn := func(prefix string, ticket uint64) bool {
				ranges := []*wire.KeyRange{{Start: []byte(prefix), End: keyspace.PrefixEnd([]byte(prefix))}}
				return table.tryStartTurn(&wire.AcquireTurnRequest{Ranges: ranges, Ticket: ticket, TimeoutMs: uint32(timeout.Milliseconds())}, now)
			}
			for step := range 2 * rangePauseFactor {
				if step%(rangePauseFactor/2) == 0 {
					tryStartTurn(fmt.Sprintf("log/%d/", step/(rangePauseFactor/2)%narrowRangeCount), uint64(100+step))
				}
				if tryStartTurn("log/", 1) {
					return
				}
				now += timeout
			}
			require.Fail(t, "the oldest ticket got no turn", "after %v", now)
		})
	}
}
