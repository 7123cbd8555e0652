package coordinator

import (
	"bytes"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

const (
	// ScanBufferSize is about the most that a scan with a ReadMemory keeps of the pages of all its shards together.
	ScanBufferSize = 4 << 20
	// entryOverhead is about the size of a wire.KeyValue without its bytes.
	entryOverhead = 64
)

// ReadMemory accounts for what a transaction keeps of the responses to its reads and scans.
type ReadMemory interface {
	// Reserve is called on the loop and must not block. An error drops the response and fails the read.
	Reserve(size int) error
}

// LimitReads charges the transaction's further reads and scans to memory.
func (t *Txn) LimitReads(memory ReadMemory) {
	t.coordinator.loop.Post(func() { t.load.readMemory = memory })
}

// retainValues reserves the memory of values, and detaches them from their frame, which holds other responses.
func (t *Txn) retainValues(values []*wire.Value) error {
	if t.load.readMemory == nil {
		return nil
	}
	size := 0
	for _, value := range values {
		size += len(value.GetValue())
	}
	if err := t.load.readMemory.Reserve(size); err != nil {
		return err
	}
	for _, value := range values {
		if value != nil {
			value.Value = bytes.Clone(value.Value)
		}
	}
	return nil
}

// retainPage replaces p.response with a copy of the entries that fit into the shard's part of ScanBufferSize,
// and reserves their memory. The other entries are fetched again when the merge reaches them.
func (m *shardMerger) retainPage(p *page) error {
	memory, entries := m.txn.load.readMemory, p.response.GetEntries()
	if memory == nil || p.response == nil {
		return nil
	}
	keptCount, keptSize := 0, 0
	for _, entry := range entries {
		size := entryOverhead + len(entry.Key) + len(entry.Value)
		if keptSize+size > ScanBufferSize/m.shardCount && (keptCount > 0 || !p.isNeeded) {
			break
		}
		keptCount, keptSize = keptCount+1, keptSize+size
	}
	err := memory.Reserve(keptSize)
	if err != nil {
		keptCount = 0
	}
	retained := &wire.ScanResponse{Remainder: p.response.Remainder.CloneVT(), Queued: p.response.Queued, Validity: p.response.Validity}
	for _, entry := range entries[:keptCount] {
		retained.Entries = append(retained.Entries, &wire.KeyValue{Key: bytes.Clone(entry.Key), Value: bytes.Clone(entry.Value)})
	}
	if dropped := entries[keptCount:]; len(dropped) > 0 {
		p.droppedKey = bytes.Clone(dropped[0].Key)
		retained.Remainder = &wire.KeyRange{Start: p.droppedKey, End: p.cursor.remainder.End}
		if m.options.Reverse {
			retained.Remainder = &wire.KeyRange{Start: p.cursor.remainder.Start, End: keyspace.Successor(p.droppedKey)}
		}
		if m.options.SkipLocked {
			m.txn.sendReleases(listEntryKeys(dropped))
		}
	}
	p.response = retained
	return err
}

func listEntryKeys(entries []*wire.KeyValue) (keys [][]byte) {
	for _, entry := range entries {
		keys = append(keys, bytes.Clone(entry.Key))
	}
	return keys
}
