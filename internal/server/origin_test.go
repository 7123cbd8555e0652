package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/transport"
)

func TestOriginGuard(t *testing.T) {
	loopback, plain := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, Config{Listen: "127.0.0.1:7400", Advertise: "Host1:7400"}
	for name, test := range map[string]struct {
		config    Config
		url       string
		header    http.Header
		isRefused bool
	}{
		"no browser":           {plain, "http://127.0.0.1:7400/", nil, false},
		"IPv6":                 {plain, "http://[::1]:7400/", nil, false},
		"advertised name":      {plain, "http://host1:7400/", nil, false},
		"address bar":          {plain, "http://localhost:7400/", http.Header{"Sec-Fetch-Site": {"none"}}, false},
		"own page":             {plain, "http://localhost:7400/", http.Header{"Origin": {"http://localhost:7400"}}, false},
		"other site":           {plain, "http://localhost:7400/", http.Header{"Sec-Fetch-Site": {"cross-site"}}, true},
		"other port":           {plain, "http://localhost:7400/", http.Header{"Sec-Fetch-Site": {"same-site"}}, true},
		"other origin":         {plain, "http://localhost:7400/", http.Header{"Origin": {"http://other.test"}}, true},
		"opaque origin":        {plain, "http://localhost:7400/", http.Header{"Origin": {"null"}}, true},
		"rebound name":         {plain, "http://other.test:7400/", http.Header{"Sec-Fetch-Site": {"same-origin"}}, true},
		"profile as an image":  {plain, "http://0.0.0.0:7400/debug/pprof/profile", http.Header{"User-Agent": {"Mozilla/5.0"}, "Referer": {"http://other.test/"}}, true},
		"image, no referrer":   {plain, "http://host1:7400/debug/pprof/trace", http.Header{"User-Agent": {"Mozilla/5.0"}}, true},
		"status, other site":   {plain, "http://host1:7400/status/cluster.json", http.Header{"User-Agent": {"Mozilla/5.0"}, "Referer": {"http://other.test/"}}, true},
		"status at 0.0.0.0":    {plain, "http://0.0.0.0:7400/status/cluster.json", http.Header{"User-Agent": {"Mozilla/5.0"}}, true},
		"page, address bar":    {plain, "http://host1:7400/", http.Header{"User-Agent": {"Mozilla/5.0"}}, false},
		"status, own page":     {plain, "http://host1:7400/status/cluster.json", http.Header{"User-Agent": {"Mozilla/5.0"}, "Referer": {"http://host1:7400/"}}, false},
		"status by PowerShell": {plain, "http://host1:7400/status/cluster.json", http.Header{"User-Agent": {"Mozilla/5.0 (Windows NT 10.0) PowerShell/7.4.0"}}, false},
		"link to a profile":    {plain, "http://host1:7400/debug/pprof/", http.Header{"User-Agent": {"Mozilla/5.0"}, "Referer": {"http://host1:7400/"}}, false},
		"profile by a tool":    {plain, "http://0.0.0.0:7400/debug/pprof/profile", http.Header{"User-Agent": {"Go-http-client/1.1"}}, false},
		"transport by alias":   {plain, "http://alias.test:7400" + transport.Path, nil, false},
		"any name under TLS":   {Config{TLS: &tls.Config{}}, "https://alias.test:7400/", nil, false},
		"other site under TLS": {Config{TLS: &tls.Config{}}, "https://alias.test:7400/", http.Header{"Sec-Fetch-Site": {"cross-site"}}, true},
	} {
		for _, method := range []string{http.MethodGet, http.MethodOptions, http.MethodPost} {
			isServed := false
			guard := newOriginGuard(test.config, loopback, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isServed = true }))
			request, recorder := httptest.NewRequest(method, test.url, nil), httptest.NewRecorder()
			request.Header = test.header
			guard.ServeHTTP(recorder, request)
			require.Equal(t, test.isRefused, !isServed, "%s, %s", name, method)
			require.Equal(t, test.isRefused, recorder.Code == http.StatusForbidden, "%s, %s", name, method)
		}
	}
}
