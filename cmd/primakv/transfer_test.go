package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferThatIsRefusedAsOutdatedWaitsBetweenAttempts(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Upgrade", "primakv/99")
		writer.Header().Set("Primakv-Cluster-Id", "test")
		writer.WriteHeader(http.StatusUpgradeRequired)
	}))
	defer node.Close()
	flags := transferFlags{connectionFlags: new(connectionFlags)}
	flags.endpoints, flags.options.Timeout = []string{node.Listener.Addr().String()}, 3*time.Second
	var diagnostics strings.Builder
	_, err := flags.connectWithinTimeout(t.Context(), &diagnostics)
	require.ErrorContains(t, err, "upgrade this program")
	require.Equal(t, 1, strings.Count(diagnostics.String(), "retrying"))
}
