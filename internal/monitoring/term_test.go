package monitoring

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestTermMetricIsExactInALaterGeneration(t *testing.T) {
	collector := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		emitter{output: output}.emitReplica(&wire.ReplicaStatus{Term: keyspace.GetFirstTerm(keyspace.MaxGeneration) + 3})
	})
	const expected = `# HELP primakv_replica_term Raft term within its generation.
# TYPE primakv_replica_term gauge
primakv_replica_term 3
`
	require.NoError(t, testutil.CollectAndCompare(collector, strings.NewReader(expected), "primakv_replica_term"))
}
