package coordinator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

type countedMemory struct{ usedSize, limit int }

func (m *countedMemory) Reserve(size int) error {
	if m.usedSize += size; m.usedSize > m.limit {
		return ErrOverloaded
	}
	return nil
}

func TestReadFailsWithoutMemoryForItsValues(t *testing.T) {
	h := newHarness(t)
	txn, fetched := h.resume(ReadSet{}), h.newResult()
	txn.LimitReads(&countedMemory{limit: 100})
	require.Len(t, h.read(txn, key1, &wire.Value{Found: true, Value: make([]byte, 100)}), 100)
	read, err := txn.NewRead([][]byte{key2})
	require.NoError(t, err)
	read.Fetch(fetched.set)
	h.answer(newValues(&wire.Value{Found: true, Value: make([]byte, 1)}), "read@2")
	fetched.expect(ErrOverloaded)
}

// answerScans answers each pending scan with up to 3 of its shard's entries within MaxSize, which are in scan order.
func (h *harness) answerScans(entries []*wire.KeyValue) {
	h.loop.Advance(0)
	for _, e := range h.exchanges {
		request := e.request.GetScan()
		if request == nil || e.done == nil {
			continue
		}
		page, keyRange := new(wire.ScanResponse), KeyRange{Start: request.Range.Start, End: request.Range.End}
		size := 0
		for _, entry := range entries {
			if keyspace.LocateKey(entry.Key, testShardCount) != e.request.Group || !keyRange.contains(string(entry.Key)) {
				continue
			}
			if size += len(entry.Key) + len(entry.Value); size > int(request.MaxSize) && (len(page.Entries) > 0 || !request.NeedsFirstEntry) {
				page.NextKey = entry.Key
			} else if len(page.Entries) < 3 {
				page.Entries = append(page.Entries, entry)
				continue
			}
			if page.Remainder = (&wire.KeyRange{Start: entry.Key, End: keyRange.End}); request.Reverse {
				page.Remainder = &wire.KeyRange{Start: keyRange.Start, End: keyspace.Successor(entry.Key)}
			}
			break
		}
		done := e.done
		e.done = nil
		done(&wire.Response{Body: &wire.Response_Scan{Scan: page}})
	}
}

func TestLimitedScanReturnsEveryEntryFromABoundedBuffer(t *testing.T) {
	data := make([]byte, keyspace.MaxValueSize)
	for seed := range uint64(12) {
		random, options := rand.New(rand.NewPCG(seed, 0)), ScanOptions{Reverse: seed%2 == 0, SkipLocked: seed%3 == 0}
		var entries []*wire.KeyValue
		for index := range 40 {
			size := []int{1, len(data) / 2, len(data), len(data)}[random.IntN(4)]
			entries = append(entries, &wire.KeyValue{Key: fmt.Appendf(nil, "key%02d", index), Value: data[:size]})
		}
		if options.Reverse {
			slices.Reverse(entries)
		}
		h, memory := newHarness(t), &countedMemory{limit: 2 * ScanBufferSize}
		txn := h.resume(ReadSet{})
		txn.LimitReads(memory)
		scan, err := txn.NewScan(KeyRange{}, options)
		require.NoError(t, err)
		for remaining, progress := entries, NeedsFetch; progress != Exhausted; {
			var entry KeyValue
			entry, progress, err = scan.Next()
			require.NoError(t, err)
			switch progress {
			case NeedsFetch:
				fetched := h.newResult()
				scan.Fetch(fetched.set)
				h.answerScans(entries)
				fetched.expect()
			case HasItem:
				require.Equal(t, remaining[0].Key, entry.Key, "seed %d", seed)
				require.True(t, bytes.Equal(remaining[0].Value, entry.Value), "seed %d, key %s", seed, entry.Key)
				remaining, memory.usedSize = remaining[1:], memory.usedSize-len(entry.Value)
			case Exhausted:
				require.Empty(t, remaining, "seed %d", seed)
			}
		}
	}
}

func (*countedMemory) MayWaitForLock() bool { return true }
