package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetricsShowTheLoadOfEachLoop(t *testing.T) {
	server := startServer(t, newConfig(t))
	initCluster(t, server, 1)
	leaderCount := 0
	for _, loop := range server.getResources().Loops {
		leaderCount += loop.Replicas.LeaderCount
	}
	require.Equal(t, 3, leaderCount, "expected 2 shards and the metadata group")

	recorder := httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodGet, "/metrics", nil)
	server.network.attached.Load().mux.ServeHTTP(recorder, request)
	for _, name := range []string{
		"batches_total", "busy_seconds_total", "queue_delay_seconds_total", "requests_total", "leaders",
	} {
		require.Regexp(t, `primakv_loop_`+name+`\{loop="0"\} [0-9.]*[1-9]`, recorder.Body.String())
	}
	require.Contains(t, recorder.Body.String(), `primakv_loop_backlog_delay_seconds_total{loop="0"}`)
}

func TestMetricsShowTheLeaderships(t *testing.T) {
	server := startServer(t, newConfig(t))
	initCluster(t, server, 1)
	recorder := httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodGet, "/metrics", nil)
	server.network.attached.Load().mux.ServeHTTP(recorder, request)
	for _, pattern := range []string{
		`node_slowness [1-9]`, `leadership_transfers_total\{reason="slow_node"\} 0`,
		`quorum_wait_samples_total\{group="1"\} [1-9]`, `quorum_wait_seconds_total\{group="1"\} `,
	} {
		require.Regexp(t, "primakv_"+pattern, recorder.Body.String())
	}
}
