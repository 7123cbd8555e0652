package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/partition"
	"github.com/primakv/primakv/test/slowtest"
)

// The entry occupies each follower's link for longer than the election timeout.
func TestLargestEntryCommitsOnLinksOfFiftyMegabits(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const bytesPerSecond = 50_000_000 / 8
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 1, Advertise: func(_ int, listenAddress string) (string, error) {
		proxy := listenOnFreePort(t)
		go partition.ServeSlowLink(proxy, listenAddress, bytesPerSecond)
		return proxy.Addr().String(), nil
	}})
	ctx, client := newContext(t), openClient(t, cluster.Endpoints())
	value := make([]byte, primakv.MaxValueSize-100)
	require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) (err error) {
		for index := range primakv.MaxTxnSize / primakv.MaxValueSize {
			err = errors.Join(err, txn.Put(fmt.Append(nil, index), value))
		}
		return err
	}))
}
