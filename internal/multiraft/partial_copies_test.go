package multiraft

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeListKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{1}, index) }

// corruptValue makes one stored value of a node's replica of group 0 unreadable, and lets the scrub find it.
func (c *testCluster) corruptValue(id uint32, index uint64) {
	storage, space := c.getNode(id).engine, c.getReplica(id, 0).store.space
	_, isStored := storage.Space(space).Get(makeListKey(index), nil)
	require.True(c.t, isStored)
	storage.CorruptRange(space, makeListKey(index), makeListKey(index+1))
	storage.Scrub()
}

// Each value has two intact copies.
func TestReplicasDamagedInDifferentBlocksRecover(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 3, threeNodes)
	c.write(0, 100)
	for _, id := range threeNodes {
		c.corruptValue(id, 10*uint64(id))
	}
	require.NoError(t, c.checkServes())
	c.write(0, 1)
	c.waitUntilConverged()
}

// The damaged value is intact on nodes 2 and 3. Only node 1 has the latest values, and its log has released some of them.
func TestDamagedReplicaBesideRolledBackDiskRecovers(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 3, threeNodes)
	c.write(0, 100)
	restoreDisk := c.copyDisk(2)
	c.getNode(3).isIsolated = true
	c.write(0, 500)
	restoreDisk()
	c.corruptValue(1, 10)
	c.start(2)
	c.getNode(3).isIsolated = false
	require.NoError(t, c.checkServes())
	c.write(0, 1)
	c.waitUntilConverged()
}
