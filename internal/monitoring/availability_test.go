package monitoring

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/node"
	"github.com/primakv/primakv/internal/wire"
)

func TestLeaderOfAClosedShardDoesNotCountAsServing(t *testing.T) {
	status := node.Status{Report: &wire.NodeReport{Replicas: []*wire.ReplicaReport{
		{Status: &wire.ReplicaStatus{Group: 0, Serving: true}},
		{Status: &wire.ReplicaStatus{Group: 1, Serving: true}, Shard: &wire.ShardReport{IsClosed: true}},
		{Status: &wire.ReplicaStatus{Group: 2, Serving: true}, Shard: &wire.ShardReport{}},
	}}}
	config := Config{GetStatus: func() node.Status { return status }, GetResources: func() Resources { return Resources{} }}
	collector := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) { collectMetrics(config, output) })
	const expected = `# HELP primakv_replica_is_leader Whether the replica leads and serves.
# TYPE primakv_replica_is_leader gauge
primakv_replica_is_leader{group="0"} 1
primakv_replica_is_leader{group="1"} 0
primakv_replica_is_leader{group="2"} 1
`
	require.NoError(t, testutil.CollectAndCompare(collector, strings.NewReader(expected), "primakv_replica_is_leader"))
}
