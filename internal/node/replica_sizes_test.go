package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
)

// Shard 1 has all the data of 16 shards. The spare node has room for several shards of the mean size, but not for that one.
func TestReplacementSkipsANodeWithoutRoomForALargeShard(t *testing.T) {
	const valueSize, reserveBytes = 1 << 20, 64 << 20
	c := startCluster(t, 4, 16, Config{ReplaceAfter: time.Minute, Timing: multiraft.Timing{LogRetentionBytes: 2000}})
	first, second, third := c.listShardMembers()
	spare := 1 + 2 + 3 + 4 - first - second - third
	c.writeValue(strings.Repeat("x", valueSize))
	c.scheduler.Advance(10 * time.Second)
	headroom := int64(valueSize * 3 / 4)
	for number := 1; number <= 4; number++ {
		c.config.GetDiskSpace = func() *wire.DiskSpace {
			space := &wire.DiskSpace{DataBytes: valueSize, ReserveBytes: reserveBytes, FreeBytes: reserveBytes}
			if number == spare {
				space.DataBytes, space.FreeBytes = 1, reserveBytes+headroom
			}
			return space
		}
		c.restartNode(number)
		c.waitUntilReady()
	}
	c.stopNode(third)
	c.scheduler.Advance(2 * time.Minute)
	require.NotContains(t, c.getStatus().Shards[0].NodeIds, uint32(spare))

	headroom = diskspace.MaxLogRetention
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return slices.Contains(status.Shards[0].NodeIds, uint32(spare)) })
}
