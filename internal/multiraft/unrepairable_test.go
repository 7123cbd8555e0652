package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/test/knownbug"
)

// measureRetainedLog returns the size of the records that a node has not released.
func (c *testCluster) measureRetainedLog(id uint32) (size int) {
	c.getNode(id).log.Clone(nil).Replay(func(_ wal.Position, record []byte) { size += len(record) })
	return size
}

// checkServes returns an error unless group 0 has a leader that serves within a minute.
func (c *testCluster) checkServes() error {
	if c.Advance(3 * time.Second); !c.advanceUntil(time.Minute, func() bool { return c.findLeader(0) != 0 }) {
		return fmt.Errorf("no replica serves group 0:\n%s", c.describe())
	}
	return nil
}

func TestUnrepairableReplicaRetainsBoundedLog(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 3, threeNodes, threeNodes)
	c.write(0, 50)
	c.corrupt(1, 0)
	c.corrupt(2, 0)
	c.damage(3)
	c.write(1, 3000)
	var violation error
	if size := c.measureRetainedLog(1); size > 10*int(smallTiming.LogRetentionBytes) {
		violation = fmt.Errorf("node 1 retains %d bytes of log", size)
	}
	knownbug.Expect(t, violation)
}
