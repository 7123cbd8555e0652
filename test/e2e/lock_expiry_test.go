package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/partition"
)

func TestGatewayCommitsOutlastShortStalls(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 3})
	ctx, client := newContext(t), gateway.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[0])
	stallsEnded := make(chan struct{})
	var callers errgroup.Group
	for callerIndex := range 8 {
		callers.Go(func() error {
			for round := 0; ; round++ {
				begun, err := client.Begin(ctx, &gateway.BeginRequest{})
				if err != nil {
					return err
				}
				request := &gateway.CommitRequest{Txn: begun.Txn, NoReads: true}
				for index := range 8 {
					key := fmt.Sprint(callerIndex, "/", round, "/", index)
					request.Mutations = append(request.Mutations, &gateway.Mutation{Key: key, Operation: &gateway.Mutation_Put{}})
				}
				if _, err := client.Commit(ctx, request); err != nil {
					return err
				}
				select {
				case <-stallsEnded:
					return nil
				default:
				}
			}
		})
	}
	for range 4 {
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, cluster.Pause(0))
		time.Sleep(150 * time.Millisecond)
		require.NoError(t, cluster.Resume(0))
	}
	close(stallsEnded)
	require.NoError(t, callers.Wait())
}

func TestLargeValueOnSlowLinkLeavesItsOwnLocksAlive(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 1 << 20
	proxy := listenOnFreePort(t)
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 1, Advertise: func(_ int, listenAddress string) (string, error) {
		go partition.ServeSlowLink(proxy, listenAddress, bytesPerSecond)
		return proxy.Addr().String(), nil
	}})
	ctx, client := newContext(t), openClient(t, cluster.Endpoints())
	// The order of the prewrites depends on the shard of the large value.
	for job := range 4 {
		txn, err := client.Begin(ctx)
		for index := range 8 {
			err = errors.Join(err, txn.Put(fmt.Append(nil, job, "/", index), nil))
		}
		require.NoError(t, errors.Join(err, txn.Put(fmt.Append(nil, job, "/payload"), make([]byte, primakv.MaxValueSize/2))))
		require.NoError(t, txn.Commit(ctx))
	}
}
