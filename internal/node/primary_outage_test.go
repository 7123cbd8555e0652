package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

const outageShardCount = 20

// partialOutage is a cluster of 5 nodes of which 2 are stopped. The metadata group has 5 replicas, and so a majority.
type partialOutage struct {
	*cluster
	coordinator *coordinator.Coordinator
	stopNodes   func()
	// Each key is on another shard.
	availableKeys, unavailableKeys [][]byte
}

func findKeyOfShard(shard keyspace.GroupID) []byte {
	for suffix := 0; ; suffix++ {
		if key := fmt.Appendf(nil, "key%d", suffix); keyspace.LocateKey(key, outageShardCount) == shard {
			return key
		}
	}
}

// findNodesForOutage returns 2 nodes that are a majority of several shards.
func findNodesForOutage(t *testing.T, clusterMap *wire.ClusterMap) []uint32 {
	for _, candidate := range clusterMap.Groups[1:] {
		nodeIDs := candidate.NodeIds[:2]
		isAvailable := func(group *wire.Placement) bool {
			return !slices.Contains(group.NodeIds, nodeIDs[0]) || !slices.Contains(group.NodeIds, nodeIDs[1])
		}
		if len(slices.DeleteFunc(slices.Clone(clusterMap.Groups[1:]), isAvailable)) >= 2 {
			return nodeIDs
		}
	}
	require.FailNow(t, "no 2 nodes are a majority of 2 shards")
	return nil
}

// startPartialOutage returns after the elections.
func startPartialOutage(t *testing.T) *partialOutage {
	o := preparePartialOutage(t)
	o.stopNodes()
	o.scheduler.Advance(3 * time.Second)
	return o
}

// preparePartialOutage leaves the call of stopNodes to its caller.
func preparePartialOutage(t *testing.T) *partialOutage {
	o := &partialOutage{cluster: startCluster(t, 5, outageShardCount, Config{})}
	o.coordinator = coordinator.New(coordinator.Config{Loop: o.scheduler, Router: o.client, ShardCount: outageShardCount})
	clusterMap := o.getNode(1).ClusterMap()
	stoppedIDs := findNodesForOutage(t, clusterMap)
	isStopped := func(nodeID uint32) bool { return slices.Contains(stoppedIDs, nodeID) }
	o.getTimestamp() // The client learns all addresses.
	o.stopNodes = func() {
		for _, node := range clusterMap.Nodes {
			o.processes[node.Address].isStopped = isStopped(node.Id)
		}
	}
	for index, group := range clusterMap.Groups[1:] {
		key := findKeyOfShard(keyspace.GroupID(index + 1))
		if runningIDs := slices.DeleteFunc(slices.Clone(group.NodeIds), isStopped); len(runningIDs) >= 2 {
			o.availableKeys = append(o.availableKeys, key)
		} else {
			o.unavailableKeys = append(o.unavailableKeys, key)
		}
	}
	require.NotEmpty(t, o.availableKeys)
	return o
}

func (o *partialOutage) waitForResult(start func(done func(error))) (err error) {
	isDone := false
	start(func(result error) { isDone, err = true, result })
	o.waitUntil(time.Millisecond, func() bool { return isDone })
	return err
}

func (o *partialOutage) beginTxn() (txn *coordinator.Txn) {
	require.NoError(o.t, o.waitForResult(func(done func(error)) { txn = o.coordinator.Begin(coordinator.Options{}, done) }))
	return txn
}

func (o *partialOutage) newRead(key []byte) *coordinator.Read {
	read, err := o.beginTxn().NewRead([][]byte{key})
	require.NoError(o.t, err)
	return read
}

func (o *partialOutage) readKey(key []byte) error {
	read := o.newRead(key)
	return o.waitForResult(func(done func(error)) { read.Fetch(done) })
}

// failCommit commits writes of primary, which is on an unavailable shard, and secondary. It returns an error if secondary stays locked.
func (o *partialOutage) failCommit(txn *coordinator.Txn, primary, secondary []byte) error {
	require.NoError(o.t, txn.Put(primary, []byte("value")))
	require.NoError(o.t, txn.Put(secondary, []byte("value")))
	require.False(o.t, o.client.IsUnreachable(keyspace.LocateKey(primary, outageShardCount)), "the commit would probe the shard")
	require.ErrorIs(o.t, o.waitForResult(func(done func(error)) { txn.Commit(done) }), coordinator.ErrUnavailable)
	require.Equal(o.t, primary, txn.ID().Primary)

	const readTimeout = 20 * time.Second
	readErr := fmt.Errorf("a read of key %q on an available shard still waits %v after the commit has failed", secondary, readTimeout)
	o.newRead(secondary).Fetch(func(err error) { readErr = err })
	o.scheduler.Advance(readTimeout)
	return readErr
}

// chooseCommitKeys returns a key of an unavailable shard, and a higher one of an available shard.
func (o *partialOutage) chooseCommitKeys() (primary, secondary []byte) {
	return slices.MinFunc(o.unavailableKeys, slices.Compare), slices.MaxFunc(o.availableKeys, slices.Compare)
}

func TestFailedCommitLeavesNoLockOnAnAvailableShard(t *testing.T) {
	o := startPartialOutage(t)
	primary, secondary := o.chooseCommitKeys()
	require.NoError(t, o.readKey(secondary))
	require.NoError(t, o.failCommit(o.beginTxn(), primary, secondary))
}

func TestCommitLocksNoSecondaryDuringASearchForThePrimarysLeader(t *testing.T) {
	o := preparePartialOutage(t)
	primary, secondary := o.chooseCommitKeys()
	require.NoError(t, o.readKey(primary))
	txn, read := o.beginTxn(), o.newRead(primary)
	o.stopNodes()
	read.Fetch(func(error) {})
	o.scheduler.Advance(200 * time.Millisecond)
	require.NoError(t, o.failCommit(txn, primary, secondary))
}

// See journal/bug-failed-commit-locks-available-shards.md.
func TestCommitThatIsFirstToMeetAnOutageLeavesNoLock(t *testing.T) {
	for _, otherValueSize := range []int{0, 100 << 10} {
		o := preparePartialOutage(t)
		primary, secondary := o.chooseCommitKeys()
		require.NoError(t, o.readKey(primary))
		txn := o.beginTxn()
		require.NoError(t, txn.Put(primary, nil))
		require.NoError(t, txn.Put(slices.MinFunc(o.availableKeys, slices.Compare), make([]byte, otherValueSize)))
		o.stopNodes()
		require.NoError(t, o.failCommit(txn, primary, secondary), "with a value of %d bytes", otherValueSize)
	}
}

// See journal/bug-timeout-per-unavailable-shard.md.
func TestClientWaitsOneTimeoutForAllShardsOfAnOutage(t *testing.T) {
	o := startPartialOutage(t)
	startedAt := o.scheduler.Now()
	for _, key := range o.unavailableKeys[:2] {
		require.ErrorIs(t, o.readKey(key), coordinator.ErrUnavailable)
	}
	var violation error
	if elapsed := o.scheduler.Now() - startedAt; elapsed > coordinator.RequestTimeout*3/2 {
		violation = fmt.Errorf("reads of 2 shards that need the same stopped nodes took %v to fail", elapsed)
	}
	knownbug.Expect(t, violation)
}
