package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/wire"
)

func TestFreeDiskSpaceLimitsUndecidedPrewrites(t *testing.T) {
	const freeBytes, valueSize = 256 << 20, lockbudget.MinLargeSize / 2
	limit := int(diskspace.GetLockLimit(&wire.DiskSpace{FreeBytes: freeBytes}))
	c := startCluster(t, 1, 2, Config{})
	c.restartWithDisk(1, new(int64(freeBytes)))
	c.waitUntilReady()
	value, admittedBytes := make([]byte, valueSize), 0
	var refusal *wire.Error
	for index := 0; refusal == nil; index++ {
		key := fmt.Append(nil, index)
		if keyspace.LocateKey(key, 2) != 1 {
			continue
		}
		require.LessOrEqual(t, admittedBytes, limit+valueSize)
		refusal = c.callNode(1, &wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
			StartTs: c.getTimestamp(), Primary: key, Participants: []keyspace.GroupID{1, 2}, TtlMs: uint32(time.Minute.Milliseconds()),
			Mutations: []*wire.Mutation{{Key: key, Value: value}},
		}}}).Error
		admittedBytes += valueSize
	}
	require.Equal(t, wire.ErrorCode_OVERLOADED, refusal.Code, refusal.Message)
	require.Greater(t, admittedBytes, limit/4*3)
}
