package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestQueriesToOtherShardsOutlastALongRoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		answer wire.TxnState
		lines  []string
	}{
		"lock check":    {wire.TxnState_PREPARED, []string{"prewrite txn=10 put=(k:a) ttl=60000", "commit txn=10 at=30 no-proof", "sleep ms=1600", "commit txn=10 at=30 no-proof"}},
		"commit search": {wire.TxnState_PREPARED, []string{"prewrite txn=10 put=(k:a) ttl=50", "legacy-fence at=20 generation=1"}},
		"confirmation":  {wire.TxnState_ABORTED, []string{"finalize txn=10 no-proof"}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newSlowPrimary(t, 1500*time.Millisecond, test.answer)
			for _, line := range test.lines {
				p.runLine(line)
			}
			p.leader.leader.migrateLegacyFence()
			p.runLine("sleep ms=10000")
			require.True(t, p.leader.state.GetRecord(10).IsDecided(), "undecided after %d queries", p.queryCount)
		})
	}
}
