package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

// appendShardEntry adds entry to the log of the last shard of a stopped node.
func appendShardEntry(t *testing.T, config Config, entry *wire.RaftEntry) {
	log, err := wal.Open(wal.Config{Directory: getLogPath(config), MustExist: true})
	require.NoError(t, err)
	var last *wire.LogRecord
	log.Replay(func(_ wal.Position, encoded []byte) {
		record := new(wire.LogRecord)
		require.NoError(t, record.UnmarshalVT(encoded))
		if record.Space >= last.GetSpace() && len(record.Entries) > 0 {
			last = record
		}
	})
	entry.Term = last.Term
	last.FirstIndex, last.Entries = last.FirstIndex+uint64(len(last.Entries)), []*wire.RaftEntry{entry}
	encoded, err := last.MarshalVT()
	require.NoError(t, err)
	log.Append(encoded)
	synced := make(chan struct{})
	log.Sync(func() { close(synced) })
	<-synced
	require.NoError(t, log.Close())
}

func TestNodeStopsAtAnUnknownEntryAndKeepsItsData(t *testing.T) {
	for expected, entry := range map[string]*wire.RaftEntry{
		"ShardCommand has the unknown field 999": {Data: []byte{0x0a, 3, 0xb8, 0x3e, 1}},
		"has the unknown value 9":                {Type: 9},
	} {
		config := createStoppedNode(t, 1)
		appendShardEntry(t, config, entry)
		server, err := Start(config)
		if err == nil {
			select {
			case <-server.Done():
			case <-time.After(time.Minute):
			}
			err = server.Close()
		}
		require.ErrorIs(t, err, wire.ErrUnsupportedFormat)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "start the node with the release that its peers run")
		require.Empty(t, listDamagedDirectories(t, config))
	}
}
