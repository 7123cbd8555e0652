package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// The other nodes carry the additional load until the leadership returns. A second outage shows a
// link that flaps, so the node must then stay in a cooldown.
func TestNodeLeadsAgainSoonOnlyAfterItsFirstOutage(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, 0, 3, 3)
	shard := r.findShardLedByOther(r.findLeader(keyspace.MetadataGroup))
	victim := r.findLeader(shard)
	isVictim := func(index int) bool { return r.network.endpoints[index] == victim.endpoint }
	isLeading := func() bool { return r.findLeader(shard) == victim }
	isolateVictim := func() {
		heal := r.cutLinks(func(from, to int) bool { return isVictim(from) || isVictim(to) })
		r.scheduler.Advance(3 * time.Second)
		require.False(t, isLeading())
		heal()
	}
	isolateVictim()
	require.True(t, r.scheduler.AdvanceUntil(3*time.Second, isLeading))
	isolateVictim()
	require.False(t, r.scheduler.AdvanceUntil(10*time.Second, isLeading))
	worst := r.computePercentile(100, r.startedAt, r.scheduler.Now()-time.Second)
	require.Less(t, worst, infiniteLatency, "a transaction failed")
}
