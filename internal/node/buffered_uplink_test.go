package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// uplinkTimePerByte corresponds to 2 Mbit/s.
const uplinkTimePerByte = 4 * time.Microsecond

// bufferedUplink is a client's rpc.Sender whose network buffers all requests, and delivers those of each connection in order.
type bufferedUplink struct {
	endpoint
	drainedAt map[string]time.Duration // By address.
}

func (u bufferedUplink) SendRequest(address string, request *wire.Request) {
	now, buffered := u.scheduler.Now(), request.CloneVT()
	u.drainedAt[address] = max(now, u.drainedAt[address]) + time.Duration(request.SizeVT())*uplinkTimePerByte
	u.scheduler.After(u.drainedAt[address]-now, func() { u.endpoint.SendRequest(address, buffered) })
}

// findShardsWithSameLeader returns two shards that a client reaches over one connection.
func (c *cluster) findShardsWithSameLeader() []keyspace.GroupID {
	shardByLeader := map[uint32]keyspace.GroupID{}
	for index, group := range c.getNode(1).ClusterMap().Groups[1:] {
		shard, preferredLeader := keyspace.GroupID(index+1), group.NodeIds[0]
		if earlier, exists := shardByLeader[preferredLeader]; exists {
			return []keyspace.GroupID{earlier, shard}
		}
		shardByLeader[preferredLeader] = shard
	}
	require.FailNow(c.t, "no node leads two shards")
	return nil
}

// commitOverBufferedUplink writes one value of valueSizes to each of two shards of the same leader.
// It returns the error of the fifth attempt if none commits.
func commitOverBufferedUplink(t *testing.T, options coordinator.Options, valueSizes ...int) (err error) {
	const shardCount, maxAttemptCount = 6, 5
	c := startCluster(t, 3, shardCount, Config{})
	shards := c.findShardsWithSameLeader()
	uplink := bufferedUplink{endpoint{cluster: c}, map[string]time.Duration{}}
	c.client = router.New(router.Config{Loop: c.scheduler, Sender: uplink, Seeds: []string{getAddress(1)}})
	isDone := false
	setResult := func(result error) { isDone, err = true, result }
	waitForResult := func() error {
		c.waitUntil(time.Millisecond, func() bool { return isDone })
		isDone = false
		return err
	}
	txn := coordinator.New(coordinator.Config{Loop: c.scheduler, Router: c.client, ShardCount: shardCount}).Begin(options, setResult)
	for attemptCount := 1; ; attemptCount++ {
		require.NoError(t, waitForResult())
		for index, valueSize := range valueSizes {
			key := []byte("key")
			for suffix := 0; keyspace.LocateKey(key, shardCount) != shards[index]; suffix++ {
				key = fmt.Appendf(nil, "key%d", suffix)
			}
			require.NoError(t, txn.Put(key, make([]byte, valueSize)))
		}
		txn.Commit(setResult)
		if waitForResult() == nil || attemptCount == maxAttemptCount {
			return err
		}
		txn = txn.Retry(setResult)
	}
}

// A heartbeat would wait 4 s behind the large prewrite, which exceeds coordinator.MaxAdaptiveTTL.
func TestCommitFinishesBehindItsOwnBufferedUpload(t *testing.T) {
	require.NoError(t, commitOverBufferedUplink(t, coordinator.Options{}, 1, 1_000_000))
	require.NoError(t, commitOverBufferedUplink(t, coordinator.Options{}, 1_000_000, 1))
}

// The lock of the first prewrite waits 2.2 s for a heartbeat. See journal/bug-buffered-upload-expires-locks.md.
func TestCommitFinishesBehindTwoBufferedUploads(t *testing.T) {
	require.NoError(t, commitOverBufferedUplink(t, coordinator.Options{LockTTL: 20 * time.Second}, 550_000, 550_000))
	require.NoError(t, commitOverBufferedUplink(t, coordinator.Options{}, 550_000, 550_000))
}
