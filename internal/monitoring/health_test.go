package monitoring

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/node"
	"github.com/primakv/primakv/internal/wire"
)

func TestSlowNodeNamesItsCause(t *testing.T) {
	status := node.Status{IsReady: true, Report: &wire.NodeReport{NodeId: 1, Health: &wire.NodeHealth{
		Condition: wire.HealthCondition_HEALTH_SLOW, Cause: wire.DelayCause_DELAY_DISK, DelayUs: 300_000,
	}}}
	mux := http.NewServeMux()
	Mount(mux, Config{GetStatus: func() node.Status { return status }, GetResources: func() Resources { return Resources{} }})
	requireResponse := func(path string, expectedCode int, expectedText string) {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, expectedCode, recorder.Code)
		require.Contains(t, recorder.Body.String(), expectedText)
	}
	requireResponse("/metrics", http.StatusOK, `primakv_node_is_slow{cause="disk"} 1`)
	requireResponse("/metrics", http.StatusOK, `primakv_node_is_slow{cause="cpu"} 0`)
	requireResponse("/readyz", http.StatusOK, "ok, but the node is slow (disk): syncs of its log took 300ms")
	status.IsReady, status.Report.Health.DelayUs = false, 5_000_000
	requireResponse("/readyz", http.StatusServiceUnavailable, "not ready: the node is slow (disk): syncs of its log took 5s")
}
