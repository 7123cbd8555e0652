package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/slowtest"
)

func TestGatewayCallsForAnUnavailableGroupLeaveRoomForOtherCalls(t *testing.T) {
	// A node admits 1,024 calls. Blocked calls free that budget every 5 s, so the probes span such a period.
	const callerCount, probeCount, probeInterval, probeTimeout = 2000, 50, 100 * time.Millisecond, 3 * time.Second
	slowtest.Require(t)
	for _, method := range []string{"GetOutcome", "Abort", "Begin", "Read"} {
		t.Run(method, func(t *testing.T) {
			cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 10, ServerArguments: []string{"--memory-limit", "256MiB"}})
			const availableKey = "available"
			survivors, unavailableKey := chooseSurvivors(t, cluster, availableKey)
			var protocols http.Protocols
			protocols.SetUnencryptedHTTP2(true)
			transport := &http.Transport{Protocols: &protocols}
			defer transport.CloseIdleConnections()
			gateway := api.NewGatewayClient(&http.Client{Transport: transport}, "http://"+cluster.Endpoints()[survivors[0]], connect.WithGRPC())
			available, err := gateway.Begin(newContext(t), &api.BeginRequest{Primary: availableKey})
			require.NoError(t, err)
			unavailable, err := gateway.Begin(newContext(t), &api.BeginRequest{Primary: unavailableKey})
			require.NoError(t, err)
			for index := range cluster.Endpoints() {
				if !slices.Contains(survivors, index) {
					require.NoError(t, cluster.Kill(index))
				}
			}

			callUnavailableGroup := func(ctx context.Context) (err error) {
				switch method {
				case "GetOutcome":
					_, err = gateway.GetOutcome(ctx, &api.GetOutcomeRequest{Txn: unavailable.Txn})
				case "Abort":
					_, err = gateway.Abort(ctx, &api.AbortRequest{Txn: unavailable.Txn})
				case "Begin":
					_, err = gateway.Begin(ctx, &api.BeginRequest{})
				default: // Without a txn, it needs the metadata group, as Begin does.
					_, err = gateway.Read(ctx, &api.ReadRequest{Keys: []string{availableKey}})
				}
				return err
			}
			ctx, cancel := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			defer cancel()
			for index := range callerCount {
				callers.Go(func() {
					for time.Sleep(time.Duration(index) * time.Millisecond); ctx.Err() == nil; time.Sleep(time.Second) {
						assert.Error(t, callUnavailableGroup(ctx))
					}
				})
			}
			time.Sleep(callerCount*time.Millisecond + time.Second)

			var probes sync.WaitGroup
			failures := make(chan error, probeCount)
			for range probeCount {
				probes.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, probeTimeout)
					defer cancel()
					if _, err := gateway.Abort(ctx, &api.AbortRequest{Txn: available.Txn}); err != nil {
						failures <- err
					}
				})
				time.Sleep(probeInterval)
			}
			probes.Wait()
			t.Logf("%d of %d probes failed", len(failures), probeCount)
			if failureCount := len(failures); failureCount > probeCount/2 {
				t.Fatalf("%d of %d calls of Abort on an available shard failed, the first with: %v", failureCount, probeCount, <-failures)
			}
		})
	}
}

// chooseSurvivors returns the indexes of the leader and a follower of the shard of availableKey. Without the other
// three of five nodes, neither the metadata group nor the shard of unavailableKey has a majority.
func chooseSurvivors(t *testing.T, cluster *localcluster.Cluster, availableKey string) (nodeIndexes []int, unavailableKey string) {
	client := cluster.DialAdmin()
	defer client.Close()
	status, err := client.GetStatus(newContext(t))
	require.NoError(t, err)
	getNodeIDs := func(key string) []uint32 {
		return status.Shards[keyspace.LocateKey([]byte(key), len(status.Shards))-1].NodeIds
	}
	survivors := getNodeIDs(availableKey)[:2]
	for _, node := range status.Nodes {
		if slices.Contains(survivors, node.Id) {
			nodeIndexes = append(nodeIndexes, slices.Index(cluster.Endpoints(), node.Address))
		}
	}
	for index := 0; ; index++ {
		if key := fmt.Sprint("key", index); !slices.Contains(getNodeIDs(key), survivors[0]) {
			return nodeIndexes, key
		}
	}
}
