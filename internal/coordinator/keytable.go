package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// keyUse is what a transaction has done with one key.
type keyUse struct {
	mutation  *wire.Mutation  // Nil if the key is not written. Immutable: a later write replaces it.
	condition *wire.Condition // On the value before the transaction, or nil. Implies isOverwritten.
	isRead    bool            // The transaction depends on the key's value in the snapshot.
	isReread  bool            // A lookup has returned the key when it already had isRead.
	isChanged bool            // See wire.Value.
	isQueued  bool            // See wire.Value.
	// isReserved means that a SkipLocked scan has returned the key.
	isReserved bool
}

// isOverwritten reports whether the key is put or deleted, and so gets an exclusive lock.
func (u keyUse) isOverwritten() bool {
	return u.mutation != nil && u.mutation.Operation != wire.Operation_ADD
}

// keyTable is the write buffer and the set of keys read, in key order. The zero value is empty.
type keyTable struct {
	keyMap
	writeCount int
	writeSize  int           // The sum of the written keys and values, and the expected values.
	writes     *writeStorage // Nil until getStorage.
}

// newMutation copies key and value.
func (k *keyTable) newMutation(operation wire.Operation, key, value []byte) *wire.Mutation {
	mutation := &k.getStorage().mutations.allocate(1)[0]
	mutation.Operation, mutation.Key, mutation.Value = operation, k.copyBytes(key), k.copyBytes(value)
	return mutation
}

// newCondition copies expected.
func (k *keyTable) newCondition(expected []byte) *wire.Condition {
	condition := &k.getStorage().conditions.allocate(1)[0]
	condition.Found, condition.Value = expected != nil, k.copyBytes(expected)
	return condition
}

// copyBytes returns a copy that is valid until Txn.RecycleWrites.
func (k *keyTable) copyBytes(source []byte) []byte {
	copied := k.getStorage().bytes.allocate(len(source))
	copy(copied, source)
	return copied
}

func aliasString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

func aliasBytes(key string) []byte { return unsafe.Slice(unsafe.StringData(key), len(key)) }

// Put buffers a write of value to key. It copies both.
func (t *Txn) Put(key, value []byte) error { return t.write(wire.Operation_PUT, key, value) }

// Delete buffers the removal of key.
func (t *Txn) Delete(key []byte) error { return t.write(wire.Operation_DELETE, key, nil) }

// Add buffers an addition of delta to the little-endian integer at key.
func (t *Txn) Add(key []byte, delta int64) error {
	return t.write(wire.Operation_ADD, key, binary.LittleEndian.AppendUint64(make([]byte, 0, keyspace.CounterSize), uint64(delta)))
}

// write changes nothing if it fails.
func (t *Txn) write(operation wire.Operation, key, value []byte) error {
	if err := t.checkWrite(key, value); err != nil {
		return err
	}
	return t.bufferWrite(operation, key, value, nil)
}

func (t *Txn) bufferWrite(operation wire.Operation, key, value []byte, condition *wire.Condition) error {
	mutation := t.keys.newMutation(operation, key, value)
	if err := t.keys.addMutation(mutation, condition); err != nil {
		return err
	}
	t.queueScans.recordMutation(mutation)
	if t.primary == nil {
		t.primary = bytes.Clone(key)
	}
	return nil
}

func (t *Txn) checkWrite(key, value []byte) error {
	if err := t.checkOpen(); err != nil {
		return err
	}
	switch {
	case t.options.ReadOnly:
		return fmt.Errorf("%w: cannot write key %q in a read-only transaction", ErrInvalidArgument, string(key))
	case len(value) > keyspace.MaxValueSize:
		return fmt.Errorf("value of key %q is %w: %d bytes, the limit is %d", string(key), ErrTooLarge, len(value), keyspace.MaxValueSize)
	}
	return checkKey(key)
}

// addMutation takes ownership of mutation and combines it with the key's earlier one. Only a key's first
// mutation can have a condition.
func (k *keyTable) addMutation(mutation *wire.Mutation, condition *wire.Condition) error {
	use := k.get(mutation.Key)
	count, size := k.writeCount+1, k.writeSize+len(mutation.Key)+len(mutation.Value)+len(condition.GetValue())
	if earlier := use.mutation; earlier != nil {
		count, size = count-1, size-len(earlier.Key)-len(earlier.Value)
		if mutation.Operation == wire.Operation_ADD {
			sum, _, err := applyMutation(mutation, earlier.Value, earlier.Operation != wire.Operation_DELETE)
			if err != nil {
				return err
			}
			if mutation.Value = sum; use.isOverwritten() {
				mutation.Operation = wire.Operation_PUT
			}
		}
	}
	if count > keyspace.MaxTxnKeys || size > keyspace.MaxTxnSize {
		return fmt.Errorf("transaction is %w: key %q would make it %d keys and %d bytes, the limits are %d and %d",
			ErrTooLarge, mutation.Key, count, size, keyspace.MaxTxnKeys, keyspace.MaxTxnSize)
	}
	use.mutation, use.condition, k.writeCount, k.writeSize = mutation, cmp.Or(use.condition, condition), count, size
	k.set(mutation.Key, use)
	return nil
}

// applyMutation returns a key's value after mutation, which may be nil. The result may alias the
// arguments.
func applyMutation(mutation *wire.Mutation, value []byte, isFound bool) (result []byte, exists bool, err error) {
	switch {
	case mutation == nil:
		return value, isFound, nil
	case mutation.Operation != wire.Operation_ADD || !isFound:
		return mutation.Value, mutation.Operation != wire.Operation_DELETE, nil
	case len(value) != keyspace.CounterSize:
		return nil, false, fmt.Errorf("cannot add to key %q: %w: it has %d bytes", mutation.Key, ErrNotInteger, len(value))
	}
	sum := binary.LittleEndian.Uint64(value) + binary.LittleEndian.Uint64(mutation.Value)
	return binary.LittleEndian.AppendUint64(nil, sum), true, nil
}

// copyValue returns a copy of value that is not nil even if it is empty.
func copyValue(value []byte) []byte { return append(make([]byte, 0, len(value)), value...) }

// KeyRange is [Start, End). An empty End means no upper bound.
type KeyRange struct{ Start, End []byte }

func (r KeyRange) isEmpty() bool { return len(r.End) > 0 && bytes.Compare(r.Start, r.End) >= 0 }

func (r KeyRange) contains(key string) bool {
	return key >= aliasString(r.Start) && (len(r.End) == 0 || key < aliasString(r.End))
}

func (r KeyRange) clone() KeyRange { return KeyRange{bytes.Clone(r.Start), bytes.Clone(r.End)} }

// check allows one byte more than a key has, for the successor of the longest key.
func (r KeyRange) check() error {
	if size := max(len(r.Start), len(r.End)); size > keyspace.MaxKeySize+1 {
		return fmt.Errorf("range bound is %w: %d bytes, the limit is %d", ErrTooLarge, size, keyspace.MaxKeySize+1)
	}
	return nil
}

// ReadSet is the part of the snapshot that a transaction depends on.
type ReadSet struct {
	Keys   [][]byte
	Ranges []KeyRange
	// HasSkipLockedScan means that a SkipLocked scan has returned some of Keys. It affects only the spans of a rerun.
	HasSkipLockedScan bool
}

// ExportReadSet returns a copy of what the transaction has read, for Resume.
func (t *Txn) ExportReadSet() ReadSet {
	var reads ReadSet
	for key, use := range t.keys.iterate {
		if use.isRead {
			reads.Keys = append(reads.Keys, []byte(key))
		}
	}
	for _, scanned := range t.ranges {
		reads.Ranges = append(reads.Ranges, scanned.getConsumed().clone())
	}
	return reads
}

func (t *Txn) importReadSet(reads ReadSet) error {
	t.queueScans.hasImportedScan = reads.HasSkipLockedScan
	for _, key := range reads.Keys {
		t.keys.set(bytes.Clone(key), keyUse{isRead: true})
	}
	for _, keyRange := range reads.Ranges {
		if err := keyRange.check(); err != nil {
			return err
		}
		if !keyRange.isEmpty() {
			t.ranges = append(t.ranges, &scannedRange{whole: keyRange.clone()})
		}
	}
	return checkKeys(reads.Keys)
}
