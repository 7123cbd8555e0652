package server

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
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

// See journal/bug-status-request-without-referer.md.
func TestStatusRequestOfAPageThatSuppressesRefererIsRefused(t *testing.T) {
	require.Equal(t, http.StatusForbidden, serveUnmarkedRequest(http.MethodPost, "/", http.Header{"Origin": {"null"}}).Code)
	require.Equal(t, http.StatusForbidden, serveUnmarkedRequest(http.MethodGet, profilerPath+"/profile", http.Header{}).Code)
	var violation error
	if serveUnmarkedRequest(http.MethodGet, "/status/cluster.json", http.Header{}).Code != http.StatusForbidden {
		violation = errors.New("the request for /status/cluster.json is served")
	}
	knownbug.Expect(t, violation)
}
