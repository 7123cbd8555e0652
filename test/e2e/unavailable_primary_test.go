package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

// primaryInjector sets the primary key of one transaction, as if the gateway had drawn it just before its shard failed.
type primaryInjector struct {
	t *testing.T
	// step is "read" for the transaction that a Scan begins, "claim" for that of a Commit, and "complete" for its next_txn.
	step string
	// primary is reset by the first such call that a node answers.
	primary atomic.Pointer[string]
	// txnReplacer is set by the step "claim", and applies to every later request.
	txnReplacer atomic.Pointer[strings.Replacer]
}

// startProxies returns the address of a proxy for each of endpoints.
func (i *primaryInjector) startProxies(endpoints []string) (addresses []string) {
	for _, endpoint := range endpoints {
		server := httptest.NewServer(&httputil.ReverseProxy{
			Rewrite: func(request *httputil.ProxyRequest) {
				request.Out.URL.Scheme, request.Out.URL.Host = "http", endpoint
				if i.step == "claim" {
					i.replaceCommittedTxn(request.Out)
				} else {
					i.rewriteRequest(request.Out)
				}
			},
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		})
		i.t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	return addresses
}

func (i *primaryInjector) rewriteRequest(request *http.Request) {
	primary := i.primary.Load()
	if primary == nil || path.Base(request.URL.Path) != map[string]string{"read": "Scan", "complete": "Commit"}[i.step] {
		return
	}
	gateway := api.NewGatewayClient(http.DefaultClient, "http://"+request.URL.Host)
	begun, err := gateway.Begin(request.Context(), &api.BeginRequest{PrimaryBytes: []byte(*primary)})
	if err != nil {
		return // The node is down, so the worker repeats request on another.
	}
	i.primary.Store(nil)
	var fields map[string]json.RawMessage
	assert.NoError(i.t, json.NewDecoder(request.Body).Decode(&fields))
	if i.step == "read" {
		fields["txn"], err = json.Marshal(begun.Txn)
	} else {
		fields["nextPrimaryBytes"], err = json.Marshal([]byte(*primary))
	}
	assert.NoError(i.t, err)
	body, err := json.Marshal(fields)
	assert.NoError(i.t, err)
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
}

// replaceCommittedTxn changes the primary of the first Commit's transaction, as if its shard had failed after the last read.
func (i *primaryInjector) replaceCommittedTxn(request *http.Request) {
	if request.Body == nil {
		return
	}
	body, _ := io.ReadAll(request.Body) // It fails if the worker has left the call.
	var commit struct{ Txn primakv.TxnID }
	if primary := i.primary.Load(); primary != nil && path.Base(request.URL.Path) == "Commit" && assert.NoError(i.t, json.Unmarshal(body, &commit)) {
		injected := commit.Txn
		injected.Primary = []byte(*primary)
		i.txnReplacer.Store(strings.NewReplacer(commit.Txn.String(), injected.String()))
		i.primary.Store(nil)
	}
	if replacer := i.txnReplacer.Load(); replacer != nil {
		body = []byte(replacer.Replace(string(body)))
	}
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
}

func TestExampleWorkersLeaveACommitWhosePrimaryIsUnavailable(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for step, expectedMethod := range map[string]string{"read": "Begin", "claim": "Abort", "complete": "Abort"} {
		for interpreter := range workerScripts {
			t.Run(step+"/"+interpreter, func(t *testing.T) {
				t.Parallel()
				skipUnlessInstalled(t, interpreter)
				cluster, cli := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
				queue := openSharedQueue(t, cluster.Endpoints())
				var err error
				queue.Queue, err = jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: time.Hour})
				require.NoError(t, err)
				injector := &primaryInjector{t: t, step: step}
				worker := startExampleWorker(cli, interpreter, injector.startProxies(cluster.Endpoints()))
				waitUntil(t, "the worker waits on a watch", worker.proxy.isClientWaiting)
				outage := queueOutage{sharedQueue: queue, isAvailable: killMajorityOfAShard(t, cluster, "{p}", "{r0:"+queueTenant+"}", "{c0:"+queueTenant+"}")}
				primary := "primary"
				for index := 0; outage.isAvailable(primary); index++ {
					primary = fmt.Sprint("primary", index)
				}
				injector.primary.Store(&primary)
				enqueueFinishableJob := func() jobqueue.ID {
					id := jobqueue.NewID()
					for !outage.isClaimable(id) || !outage.isIndexAvailable(jobqueue.Finished, 'f', id) {
						id = jobqueue.NewID()
					}
					outage.enqueueJobWithID(jobqueue.Job{ID: id, Payload: []byte(`[]`)})
					return id
				}
				enqueueFinishableJob()
				waitUntil(t, "the worker calls "+expectedMethod, func() bool {
					return slices.ContainsFunc(worker.proxy.listCalls(), func(call gatewayCall) bool { return call.method == expectedMethod })
				})
				id := enqueueFinishableJob()
				waitUntil(t, "the second job is finished", func() bool { return queue.getJob(id).State == jobqueue.Finished })
			})
		}
	}
}
