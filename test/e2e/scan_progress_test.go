package e2e

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/test/partition"
	"github.com/primakv/primakv/test/slowtest"
)

// Each request and response of the scan contains its end of 8 KB, and so needs 250 ms. A page passes 4,096 deleted keys.
func TestScanThatPassesDeletedKeysOutlastsItsTimeout(t *testing.T) {
	const bytesPerSecond, commitCount, keysPerCommit = 32_000, 40, 4096
	slowtest.Require(t)
	t.Parallel()
	proxy, address := listenOnFreePort(t).(*net.TCPListener), findFreeAddress(t)
	proxyAddress := proxy.Addr().String()
	var fastLink sync.WaitGroup
	fastLink.Go(func() { partition.ServeSlowLink(proxy, address, rate.Inf) })
	cli := newCLI(t).withEndpoints(proxyAddress)
	cli.start("server", "--data-dir", t.TempDir(), "--listen", address, "--advertise", proxyAddress)
	cli.requireSuccess("init", "--nodes", "1", "--shards", "1")
	cli.requireSuccess("put", "last", "value")
	_, err := openClient(t, []string{proxyAddress}).Begin(t.Context()) // Its snapshot retains the deletions.
	require.NoError(t, err)

	gateway := api.NewGatewayClient(http.DefaultClient, "http://"+address)
	for commitIndex := range commitCount {
		puts, deletions := make([]*api.Mutation, keysPerCommit), make([]*api.Mutation, keysPerCommit)
		for index := range keysPerCommit {
			key := fmt.Sprintf("deleted/%02d/%04d", commitIndex, index)
			puts[index] = &api.Mutation{Key: key, Operation: &api.Mutation_Put{}}
			deletions[index] = &api.Mutation{Key: key, Operation: &api.Mutation_Delete{Delete: true}}
		}
		for _, mutations := range [][]*api.Mutation{puts, deletions} {
			begun, err := gateway.Begin(t.Context(), &api.BeginRequest{})
			require.NoError(t, err)
			_, err = gateway.Commit(t.Context(), &api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: mutations})
			require.NoError(t, err)
		}
	}

	// A deadline ends the accept loop, and keeps its connections. A closed port may not be free while a forked child holds it.
	require.NoError(t, proxy.SetDeadline(time.Now()))
	fastLink.Wait()
	require.NoError(t, proxy.SetDeadline(time.Time{}))
	go partition.ServeSlowLink(proxy, address, bytesPerSecond)
	require.Contains(t, cli.requireSuccess("scan", "--end", strings.Repeat("z", 8000), "--timeout", "5s"), "last\tvalue")
}
