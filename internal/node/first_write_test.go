package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestFirstWriteOfALeaderIsRefusedOnAFullDisk(t *testing.T) {
	c := startNodes(t, 1, Config{GetDiskSpace: func() *wire.DiskSpace { return &wire.DiskSpace{FreeBytes: 48 << 20, ReserveBytes: 64 << 20} }})
	c.prepareNodes("test", 1, 1, 1)
	require.Nil(t, c.activateNode(1, "test"))
	key := []byte("key")
	response := c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: c.getTimestamp(), Primary: key, Participants: []keyspace.GroupID{1}, TtlMs: 1000, Mutations: []*wire.Mutation{{Key: key, Value: []byte("value")}},
	}}})
	require.Equal(t, wire.ErrorCode_DISK_FULL, response.Error.GetCode())
}
