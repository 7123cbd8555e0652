package monitoring

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/primakv/primakv/internal/admin"
)

const (
	clusterStatusTimeout = 10 * time.Second
	// contentSecurityPolicy allows only the page's own files, and no framing.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
)

//go:embed page
var pageFiles embed.FS

func setPageHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}

func servePageFile(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		setPageHeaders(writer.Header())
		http.ServeFileFS(writer, request, pageFiles, "page/"+name)
	}
}

// newClusterHandler serves a clusterView. Concurrent requests share one query.
func newClusterHandler(config Config) http.HandlerFunc {
	var queries singleflight.Group
	return func(writer http.ResponseWriter, _ *http.Request) {
		setPageHeaders(writer.Header())
		encoded, err, _ := queries.Do("", func() (any, error) { return fetchClusterView(config) })
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(encoded.([]byte)) // Fails only if the browser has disconnected.
	}
}

// fetchClusterView needs no metadata leader. Unlike "primakv status", it does not confirm a ready
// cluster, which would connect to every node at each refresh of the page.
func fetchClusterView(config Config) ([]byte, error) {
	client := admin.Dial([]string{config.Address}, config.TLS)
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), clusterStatusTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(buildClusterView(status))
}
