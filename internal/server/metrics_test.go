package server

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/test/diskfault/smalldisk"
)

func scrapeMetrics(server *Server) string {
	recorder := httptest.NewRecorder()
	server.network.attached.Load().mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return recorder.Body.String()
}

func TestMetricsCountTheRequestsOfAShardByType(t *testing.T) {
	server := startServer(t, newConfig(t))
	initCluster(t, server, 1)
	opened, err := client.Open(t.Context(), []string{server.Address()}, transport.PoolConfig{})
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.Run(t.Context(), coordinator.Options{}, func(txn *client.Txn) error {
		return txn.Put([]byte("{a}"), nil)
	}))
	prewriteCount := regexp.MustCompile(`primakv_requests_total\{group="2",type="prewrite"\} [1-9]`)
	require.Eventually(t, func() bool { return prewriteCount.MatchString(scrapeMetrics(server)) }, time.Minute, 10*time.Millisecond)
	require.Contains(t, scrapeMetrics(server), `primakv_requests_total{group="2",type="scan"} 0`)
	require.Contains(t, scrapeMetrics(server), `primakv_request_pressure_total{group="2"}`)
}

func TestMetricsShowTheMemoryLimitsThatASmallDiskLeaves(t *testing.T) {
	const diskSize = 1 << 30
	config := newConfig(t)
	config.MemoryLimit, config.FileSystem = 4<<30, smalldisk.New(config.DataDirectory, diskSize)
	resources := startServer(t, config).getResources()
	require.Greater(t, resources.VersionMemoryBudget, int64(diskSize))
	require.InDelta(t, diskSize/4, resources.VersionMemoryLimit, diskSize/16)
	require.InDelta(t, diskSize/16, resources.LockMemoryLimit, diskSize/64)
}
