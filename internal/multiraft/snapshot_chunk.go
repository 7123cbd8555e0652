package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/engine"
)

// maxSnapshotsPerNode bounds the concurrent transfers of a node in each direction.
const maxSnapshotsPerNode = 4

// snapshotSlots counts the transfers of one direction across all loops.
type snapshotSlots struct{ usedCount atomic.Int32 }

func (s *snapshotSlots) tryAcquire() bool {
	if s.usedCount.Add(1) > maxSnapshotsPerNode {
		s.release()
		return false
	}
	return true
}

func (s *snapshotSlots) release() { s.usedCount.Add(-1) }

// isReservedKey reports whether key belongs to this package instead of the state machine.
func isReservedKey(key []byte) bool { return len(key) > 0 && key[0] == 0 }

// snapshotReader cuts one consistent view of a space into chunks. Its methods may block.
type snapshotReader struct {
	iterator engine.Iterator
	state    *wire.ReplicaState
	hasEntry bool
}

func openSnapshotReader(space engine.Space) (*snapshotReader, error) {
	iterator := space.NewIterator(nil, nil)
	if !iterator.SeekGE([]byte(stateKey)) || string(iterator.Key()) != stateKey {
		iterator.Close()
		return nil, errors.New("space has no replica state")
	}
	state, err := decodeState(iterator.Value())
	if err != nil {
		iterator.Close()
		return nil, err
	}
	return &snapshotReader{iterator: iterator, state: state, hasEntry: iterator.First()}, nil
}

// readChunk returns the next entries, until they reach size bytes.
func (s *snapshotReader) readChunk(size int) *wire.SnapshotChunk {
	var data []byte
	for ; s.hasEntry && len(data) < size; s.hasEntry = s.iterator.Next() {
		if key := s.iterator.Key(); !isReservedKey(key) {
			data = appendField(appendField(data, key), s.iterator.Value())
		}
	}
	return &wire.SnapshotChunk{State: s.state, Data: data, Checksum: xxh3.Hash(data), IsLast: !s.hasEntry}
}

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func cutField(data []byte) (field, rest []byte, ok bool) {
	length, prefixLength := binary.Uvarint(data)
	if prefixLength <= 0 || length > uint64(len(data)-prefixLength) {
		return nil, nil, false
	}
	data = data[prefixLength:]
	return data[:length], data[length:], true
}

type keyValue struct{ key, value []byte }

// decodeChunk returns the entries of chunk, which alias its data.
func decodeChunk(chunk *wire.SnapshotChunk) ([]keyValue, error) {
	if actual := xxh3.Hash(chunk.Data); actual != chunk.Checksum {
		return nil, fmt.Errorf("checksum is %#x, expected %#x", actual, chunk.Checksum)
	}
	var entries []keyValue
	for data := chunk.Data; len(data) > 0; {
		key, rest, hasKey := cutField(data)
		value, rest, hasValue := cutField(rest)
		if !hasKey || !hasValue || isReservedKey(key) {
			return nil, fmt.Errorf("entry at offset %d is truncated or has a reserved key", len(chunk.Data)-len(data))
		}
		entries, data = append(entries, keyValue{key: key, value: value}), rest
	}
	return entries, nil
}

// writeChunk writes all entries of chunk to space, or none if it is damaged. It may block.
func writeChunk(space engine.Space, chunk *wire.SnapshotChunk) error {
	entries, err := decodeChunk(chunk)
	if len(entries) == 0 {
		return err
	}
	batch := space.NewBatch()
	for _, entry := range entries {
		batch.Set(entry.key, entry.value)
	}
	batch.Commit()
	return nil
}
