package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/monitoring"
	"github.com/primakv/primakv/primakvtest"
)

// fetchURL returns status code 0 and the error's text if the request fails.
func fetchURL(client *http.Client, url string) (statusCode int, body string) {
	response, err := client.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func requireResponse(t *testing.T, client *http.Client, url string, expectedCode int, expectedText string) string {
	t.Helper()
	statusCode, body := fetchURL(client, url)
	require.Equal(t, expectedCode, statusCode, "%s: %.400s", url, body)
	require.Contains(t, body, expectedText, url)
	return body
}

// sumMetric adds all series of the metric with name on the nodes at endpoints.
func sumMetric(t *testing.T, endpoints []string, name string) (sum float64) {
	t.Helper()
	pattern := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`)
	for _, address := range endpoints {
		for _, match := range pattern.FindAllStringSubmatch(requireResponse(t, http.DefaultClient, "http://"+address+"/metrics", http.StatusOK, ""), -1) {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

func TestHealthReadinessAndMetrics(t *testing.T) {
	t.Parallel()
	endpoints := []string{findFreeAddress(t)}
	cli, url := newCLI(t).withEndpoints(endpoints...), "http://"+endpoints[0]
	cli.start("server", "--data-dir", t.TempDir(), "--listen", endpoints[0]).waitForOutput("node started")
	requireResponse(t, http.DefaultClient, url+"/healthz", http.StatusOK, "ok")
	requireResponse(t, http.DefaultClient, url+"/readyz", http.StatusServiceUnavailable, "primakv init")
	requireResponse(t, http.DefaultClient, url+"/status/cluster.json", http.StatusServiceUnavailable, "primakv init")
	requireResponse(t, http.DefaultClient, url+"/metrics", http.StatusOK, "primakv_ready 0")
	requireResponse(t, http.DefaultClient, url+"/unknown", http.StatusNotFound, "")

	cli.requireSuccess("init", "--nodes", "1", "--shards", "4")
	waitForReadyNode(t, endpoints[0])
	load := startTransferLoad(t, openClient(t, endpoints))
	load.stopAndVerify()
	commitCount := float64(load.commitCount.Load())
	waitUntil(t, "the metrics count each transaction once", func() bool { return sumMetric(t, endpoints, "primakv_commits_total") == commitCount })
	require.GreaterOrEqual(t, sumMetric(t, endpoints, "primakv_write_latency_seconds_count"), commitCount)
	require.EqualValues(t, 5, sumMetric(t, endpoints, "primakv_replica_is_leader"))
	for _, name := range []string{"primakv_ready", "primakv_wal_bytes", "primakv_version_memory_bytes", "primakv_engine_disk_bytes", "go_goroutines"} {
		require.Positive(t, sumMetric(t, endpoints, name), name)
	}
	requireResponse(t, http.DefaultClient, url+"/debug/pprof/goroutine?debug=1", http.StatusOK, "eventloop")
}

func TestStatusPageInABrowser(t *testing.T) {
	t.Parallel()
	executable := findChromium(t)
	cluster, _ := startCluster(t, localcluster.Config{ShardCount: 4})
	endpoints := cluster.Endpoints()
	client := openClient(t, endpoints)
	page := openBrowser(t, executable, "http://"+endpoints[0]+"/")
	page.waitForText("header", `(?s)healthy.*3 of 3 nodes live · 4 of 4 shards serving`)
	page.waitForText("#nodes", regexp.QuoteMeta(endpoints[2])+`\t–\tlive\t4\t`)
	page.waitForText("#shards", `\n4\tserving\tnode \d\t\d, \d, \d\t`)

	load := startTransferLoad(t, client)
	page.waitForText("#rate-plot .legend", `commits [1-9]`)
	page.waitForText("#latency-plot .legend", `p99 [0.]*[1-9]`)
	load.stopAndVerify()

	key := "<b>bold</b>\u202e\xff"
	displayedKey := regexp.QuoteMeta(`"<b>bold</b>\u202e\xff"`)
	txnID := abandonAndAwaitLock(t, client, []byte(key))
	page.waitForText("#locks", displayedKey+`\t\d\t[\d.]+ s\t\d+\t`+regexp.QuoteMeta(txnID.String()))
	page.waitForText("#keys", displayedKey+`\t\d\t\d+`)
	require.Empty(t, strings.TrimSpace(page.getText("b")))
	require.Empty(t, page.errorEvents)

	page.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#nodes th"))`)
	require.NoError(t, cluster.Kill(1))
	page.waitForText("#nodes", regexp.QuoteMeta(endpoints[1])+`\t–\tdown`)
	require.Equal(t, "Node", page.evaluateScript(`getSelection().toString()`))
	page.waitForText("#problems", `(?s)`+regexp.QuoteMeta(endpoints[1])+` is not reporting.*Action: `)
	page.waitForText("#health", "degraded")
	require.NoError(t, cluster.Kill(2))
	page.waitForText("#health", "unavailable")
	requireResponse(t, http.DefaultClient, "http://"+endpoints[0]+"/healthz", http.StatusOK, "ok")
	waitUntil(t, "the last node is not ready", func() bool { return sumMetric(t, endpoints[:1], "primakv_ready") == 0 })
	requireResponse(t, http.DefaultClient, "http://"+endpoints[0]+"/readyz", http.StatusServiceUnavailable, "no leader")
	require.NoError(t, cluster.Kill(0))
	page.waitForText("#error", "Cannot get the cluster's status")
	require.NotContains(t, page.getText("header"), "nodes live")
}

func TestStatusPageReportsRefusedLoadAndAHungNode(t *testing.T) {
	t.Parallel()
	executable := findChromium(t)
	var viewCount atomic.Int64
	var isHung atomic.Bool
	mux := http.NewServeMux()
	monitoring.Mount(mux, monitoring.Config{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path != "/status/cluster.json":
			mux.ServeHTTP(writer, request)
		case isHung.Load():
			<-request.Context().Done()
		default:
			fmt.Fprintf(writer, `{"nodes": [], "latencyBoundsMs": [], "groups": [{"group": 0, "leaderNodeId": 1, "nodeIds": [1]},
				{"group": 1, "leaderNodeId": 1, "nodeIds": [1], "clockMs": %[1]d000, "refusals": %[1]d00}]}`, viewCount.Add(1))
		}
	}))
	t.Cleanup(server.Close)
	page := openBrowser(t, executable, server.URL)
	page.waitForText("#problems", "shard 1: refusing 100 requests per second")
	page.waitForText("header", `(?s)degraded.*updated \d s ago`)

	isHung.Store(true)
	page.waitForText("#error", "it does not answer")
	require.Regexp(t, `^PrimaKV\s+unknown\s+updated \d+ s ago`, page.getText("header"))
}

// abandonAndAwaitLock leaves a lock on key, which readers wait for until the end of the test.
func abandonAndAwaitLock(t *testing.T, client *primakv.Client, key []byte) primakv.TxnID {
	txn, err := client.Begin(t.Context(), primakv.WithLockTTL(10*time.Minute))
	require.NoError(t, err)
	require.NoError(t, txn.Put(key, nil))
	require.NoError(t, primakvtest.Abandon(newContext(t), txn, primakvtest.AfterFullPrewrite))
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for range 8 {
		readers.Go(func() {
			// The read fails once the test's context ends.
			_ = client.View(t.Context(), func(txn *primakv.Txn) error {
				_, err := txn.Get(t.Context(), key)
				return err
			})
		})
	}
	return txn.ID()
}
