package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// ScanOptions are documented in the public client.
type ScanOptions struct {
	Limit                         int
	Reverse, KeysOnly, SkipLocked bool
}

// KeyValue is an entry of a scan.
type KeyValue struct{ Key, Value []byte }

// Progress tells the caller of an iterator's Next what to do.
type Progress int

// The results of Next.
const (
	HasItem    Progress = iota // Next returned an item.
	NeedsFetch                 // Call Fetch, and Next again after done(nil).
	Exhausted                  // There are no more items.
)

// scannedRange is the part of a range that a scan has consumed.
type scannedRange struct {
	whole     KeyRange
	isReverse bool
	isQueued  bool   // See wire.ScanResponse.
	lastKey   []byte // The last returned key, or nil if the scan reached the end of whole.
	keyCount  int    // Of the returned keys.
	// reportsLocks is set by Scan.ReportLocks.
	reportsLocks bool
}

func (r *scannedRange) getConsumed() KeyRange {
	switch {
	case r.lastKey == nil:
		return r.whole
	case r.isReverse:
		return KeyRange{Start: r.lastKey, End: r.whole.End}
	default:
		return KeyRange{Start: r.whole.Start, End: keyspace.Successor(r.lastKey)}
	}
}

// Scan iterates over a range of the snapshot, overlaid with the writes that were buffered when it
// was created. A caller may drop it at any time, and must after an error.
type Scan struct {
	txn           *Txn
	options       ScanOptions
	keyRange      KeyRange
	stored        shardMerger
	buffered      bufferCursor
	returnedCount int
	hiddenCount   int           // The stored entries that buffered deletions have hidden.
	returnedKeys  [][]byte      // Only with SkipLocked.
	consumed      *scannedRange // In txn.ranges. Nil until the scan has a result.
}

// NewScan prepares a scan of keyRange, which it copies.
func (t *Txn) NewScan(keyRange KeyRange, options ScanOptions) (*Scan, error) {
	if err := cmp.Or(t.checkOpen(), keyRange.check()); err != nil {
		return nil, err
	}
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: scan limit is %d, expected 0 or more", ErrInvalidArgument, options.Limit)
	}
	s := &Scan{txn: t, options: options, keyRange: keyRange.clone()}
	if options.SkipLocked {
		t.queueScans.startScan(s, &t.keys)
	}
	if !s.keyRange.isEmpty() {
		s.stored.open(t, s.keyRange, options)
		s.buffered.open(&t.keys, s.keyRange, options.Reverse)
	}
	return s, nil
}

// IsReadOnly returns Options.ReadOnly.
func (t *Txn) IsReadOnly() bool { return t.options.ReadOnly }

// NewShardScan is like NewScan, but yields only what shard stores from start on. It is for
// read-only transactions, which have no writes to overlay.
func (t *Txn) NewShardScan(shard keyspace.GroupID, start []byte) (*Scan, error) {
	scan, err := t.NewScan(KeyRange{Start: start}, ScanOptions{})
	if err == nil {
		scan.stored.drained = slices.DeleteFunc(scan.stored.drained, func(cursor *shardCursor) bool { return cursor.shard != shard })
	}
	return scan, err
}

// ReportLocks makes Fetch fail with a *ScanBlockedError instead of waiting for an undecided lock. It must precede the first Fetch.
func (s *Scan) ReportLocks() { s.stored.reportsLocks = true }

// GetPageStart returns the key at which the next page of a shard scan starts, after Next has returned NeedsFetch.
// The scan has returned all entries below it. A page can advance it without having an entry.
func (s *Scan) GetPageStart() []byte {
	start := slices.Concat(s.stored.drained, s.stored.ready)[0].remainder.GetStart()
	if len(start) > keyspace.MaxKeySize { // NewShardScan may refuse it. The result selects the same keys.
		return keyspace.Successor(start[:keyspace.MaxKeySize])
	}
	return bytes.Clone(start)
}

// Fetch reads the next page of each shard whose entries are used up, or nearly. Pages grow with the
// hidden entries, so that crossing n of them takes O(log n) round trips.
func (s *Scan) Fetch(done func(error)) {
	if s.options.Limit == 0 {
		s.stored.fetch(0, done)
	} else {
		s.stored.fetch(max(s.options.Limit-s.returnedCount, s.hiddenCount), done)
	}
}

// Close releases the reservations of the entries that a SkipLocked scan has fetched but not returned.
// Next does so at the limit. It must not follow a Fetch that is pending or has failed.
func (s *Scan) Close() {
	if !s.options.SkipLocked || len(s.stored.ready) == 0 || s.txn.state != stateOpen {
		return
	}
	unreturned := map[string]bool{}
	for _, cursor := range s.stored.ready {
		for _, entry := range cursor.entries {
			if !s.txn.keys.get(entry.Key).isReserved {
				unreturned[aliasString(entry.Key)] = true
			}
		}
	}
	if s.stored.ready = nil; len(unreturned) > 0 {
		s.txn.coordinator.loop.Post(func() { s.txn.releaseSomeReservations(unreturned) })
	}
}

// Next returns a copy of the next entry and extends the read set through it.
func (s *Scan) Next() (KeyValue, Progress, error) {
	if s.keyRange.isEmpty() || (s.options.Limit > 0 && s.returnedCount == s.options.Limit) {
		s.Close()
		return KeyValue{}, Exhausted, nil
	}
	if err := s.txn.checkOpen(); err != nil {
		return KeyValue{}, Exhausted, err
	}
	for !s.stored.needsFetch() {
		key, stored, mutation := s.popKey()
		if key == nil {
			s.recordConsumed(nil)
			return KeyValue{}, Exhausted, nil
		}
		value, exists, err := s.combine(stored, mutation)
		if err == nil && !exists {
			if stored != nil {
				s.hiddenCount++
			}
			continue
		}
		s.recordRead(key, mutation)
		if err != nil {
			return KeyValue{}, Exhausted, err
		}
		s.returnedCount++
		entry := KeyValue{Key: bytes.Clone(key)}
		if !s.options.KeysOnly {
			entry.Value = copyValue(value)
		}
		return entry, HasItem, nil
	}
	return KeyValue{}, NeedsFetch, nil
}

// popKey consumes the next key with its stored entry, its mutation, or both. key is nil at the end.
func (s *Scan) popKey() (key []byte, stored *wire.KeyValue, mutation *wire.Mutation) {
	stored, mutation = s.stored.peek(), s.buffered.current
	if stored != nil && mutation != nil {
		if order := compareKeys(stored.Key, mutation.Key, s.options.Reverse); order < 0 {
			mutation = nil
		} else if order > 0 {
			stored = nil
		}
	}
	if stored != nil {
		key = stored.Key
		s.stored.advance()
	}
	if mutation != nil {
		key = mutation.Key
		s.buffered.advance()
	}
	return key, stored, mutation
}

func (s *Scan) combine(stored *wire.KeyValue, mutation *wire.Mutation) (value []byte, exists bool, err error) {
	isAdd := mutation.GetOperation() == wire.Operation_ADD
	switch {
	case isAdd && stored == nil && s.options.SkipLocked:
		// The shard may have skipped the key, so the sum is unknown.
		return nil, false, nil
	case isAdd && s.options.KeysOnly:
		return nil, true, nil
	}
	return applyMutation(mutation, stored.GetValue(), stored != nil)
}

func (s *Scan) recordRead(key []byte, mutation *wire.Mutation) {
	s.recordConsumed(key)
	if s.options.SkipLocked {
		s.returnedKeys = append(s.returnedKeys, key)
		use := s.txn.keys.get(key)
		use.isReserved, use.isRead = true, use.isRead || !s.txn.options.ReadOnly && !(keyUse{mutation: mutation}).isOverwritten()
		s.txn.keys.set(s.txn.keys.copyBytes(key), use)
	}
}

func (s *Scan) recordConsumed(lastKey []byte) {
	if s.options.SkipLocked || s.txn.options.ReadOnly {
		return
	}
	if s.consumed == nil {
		s.consumed = &scannedRange{whole: s.keyRange, isReverse: s.options.Reverse, isQueued: s.stored.isQueued, reportsLocks: s.stored.reportsLocks}
		s.txn.ranges = append(s.txn.ranges, s.consumed)
	}
	if s.consumed.lastKey = lastKey; lastKey != nil {
		s.consumed.keyCount++
	}
}

// compareKeys compares a and b in scan order.
func compareKeys(a, b []byte, isReverse bool) int {
	if isReverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// bufferCursor iterates over the mutations of a range in a copy-on-write snapshot of a keyTable.
type bufferCursor struct {
	iterator  btree.MapIter[string, keyUse]
	keyRange  KeyRange
	isReverse bool
	current   *wire.Mutation // Nil at the end.
}

func (b *bufferCursor) open(table *keyTable, keyRange KeyRange, isReverse bool) {
	if table.writeCount == 0 || !table.mayHaveMutation(keyRange) {
		return
	}
	b.iterator, b.keyRange, b.isReverse = table.convertToTree().Copy().Iter(), keyRange, isReverse
	switch {
	case !isReverse:
		b.findMutation(b.iterator.Seek(aliasString(keyRange.Start)))
	case len(keyRange.End) > 0 && b.iterator.Seek(aliasString(keyRange.End)):
		b.advance()
	default:
		b.findMutation(b.iterator.Last())
	}
}

func (b *bufferCursor) advance() { b.findMutation(b.step()) }

func (b *bufferCursor) step() bool {
	if b.isReverse {
		return b.iterator.Prev()
	}
	return b.iterator.Next()
}

// findMutation skips the keys that were only read, starting at the iterator's position.
func (b *bufferCursor) findMutation(isPositioned bool) {
	for b.current = nil; isPositioned; isPositioned = b.step() {
		if !b.keyRange.contains(b.iterator.Key()) {
			return
		}
		if b.current = b.iterator.Value().mutation; b.current != nil {
			return
		}
	}
}
