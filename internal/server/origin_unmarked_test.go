package server

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// serveUnmarkedRequest returns the response to a browser's request without Referer at a plaintext address other than loopback.
func serveUnmarkedRequest(method, path string, header http.Header) *httptest.ResponseRecorder {
	guard := newOriginGuard(Config{Insecure: true}, &net.TCPAddr{IP: net.IPv4zero}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	request, recorder := httptest.NewRequest(method, "http://host1.test:7400"+path, nil), httptest.NewRecorder()
	request.Header = header
	request.Header.Set("User-Agent", "Mozilla/5.0")
	guard.ServeHTTP(recorder, request)
	return recorder
}

func TestStatusRequestOfAPageThatSuppressesRefererIsRefused(t *testing.T) {
	require.Equal(t, http.StatusForbidden, serveUnmarkedRequest(http.MethodPost, "/", http.Header{"Origin": {"null"}}).Code)
	require.Equal(t, http.StatusForbidden, serveUnmarkedRequest(http.MethodGet, profilerPath+"/profile", http.Header{}).Code)
	require.Equal(t, http.StatusForbidden, serveUnmarkedRequest(http.MethodGet, "/status/cluster.json", http.Header{}).Code)
}
