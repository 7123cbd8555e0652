package monitoring

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/node"
	"github.com/primakv/primakv/internal/wire"
)

func TestNodeWithAnOutdatedStatusIsNotReady(t *testing.T) {
	status := node.Status{Report: &wire.NodeReport{NodeId: 1}, IsReady: true, CollectedAt: time.Now().Add(-time.Minute)}
	response := httptest.NewRecorder()
	serveReadiness(response, httptest.NewRequest(http.MethodGet, "/readyz", nil), status)
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "an event loop has not responded")
}
