package shard

import (
	"bytes"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
)

// maxScanEntryCount bounds the time for which one scan occupies the loop.
const maxScanEntryCount = 4096

func (l *leader) handleScan(r request, scan *wire.ScanRequest) {
	if !l.admitRead(r, scan.Ts, scan.Ts) {
		return
	}
	entries, pause := l.collectEntries(scan)
	// A page takes one read of the disk, or more while it is empty.
	if pause.Preload != nil && (!r.isPreloaded || pause.Resume == nil || len(entries) == 0 && l.config.Loop.Now() < r.deadline) {
		l.resumeAfterPause(r, pause, l.dispatch)
		return
	}
	examined, remainder := splitRange(scan.Range, pause.Resume, scan.Reverse)
	if blocker := l.findScanBlocker(scan, examined, remainder == nil); blocker != nil {
		l.waitForLock(r, blocker)
		return
	}
	if l.throttleRequest(&r, getScanCost(entries)) {
		return
	}
	if scan.SkipLocked {
		l.reserveEntries(entries, scan.Ts)
		if len(entries) == 0 && remainder == nil {
			l.repeatOffer(aliasKey(scan.Range.GetStart()))
		}
	} else if l.intents.coversRange(scan.Ts, examined.GetStart(), examined.GetEnd()) {
		l.waitForIntents(r)
		return
	}
	l.counters.Scans++
	response := &wire.ScanResponse{Entries: entries, Remainder: remainder}
	if !scan.SkipLocked {
		_, response.Queued = l.turns.Get(aliasKey(keyspace.GetLowestKey(scan.Range.GetStart())))
	}
	r.Reply(&wire.Response{Body: &wire.Response_Scan{Scan: response}})
}

// collectEntries returns one page of the entries that are in memory. pause.Resume separates the examined
// part of the range from the rest.
func (l *leader) collectEntries(scan *wire.ScanRequest) (entries []*wire.KeyValue, pause mvcc.Pause) {
	limit := min(int(scan.Limit), maxScanEntryCount)
	options := mvcc.ScanOptions{
		Start: scan.Range.GetStart(), End: scan.Range.GetEnd(), TS: scan.Ts, Reverse: scan.Reverse, SkipChanged: scan.SkipLocked,
		ExpectedCount: limit,
	}
	size, isPageFull := 0, false
	pause = l.store.Scan(options, func(key, value []byte) bool {
		if scan.SkipLocked && l.isTaken(key, scan.Ts) {
			return true
		}
		if scan.KeysOnly {
			value = nil
		}
		buffer := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
		entries = append(entries, &wire.KeyValue{Key: buffer[:len(key)], Value: buffer[len(key):]})
		size += len(buffer)
		isPageFull = len(entries) >= limit || size >= maxResponseSize
		return !isPageFull
	})
	if !isPageFull {
		return entries, pause
	}
	lastKey := entries[len(entries)-1].Key
	if scan.Reverse {
		return entries, mvcc.Pause{Resume: lastKey}
	}
	return entries, mvcc.Pause{Resume: keyspace.Successor(lastKey)}
}

// splitRange cuts whole at boundary. remainder is nil if it is empty.
func splitRange(whole *wire.KeyRange, boundary []byte, isReverse bool) (examined, remainder *wire.KeyRange) {
	if boundary == nil {
		return whole, nil
	}
	examined = &wire.KeyRange{Start: whole.GetStart(), End: boundary}
	remainder = &wire.KeyRange{Start: boundary, End: whole.GetEnd()}
	if isReverse {
		examined, remainder = remainder, examined
	}
	if len(remainder.End) > 0 && bytes.Compare(remainder.Start, remainder.End) >= 0 {
		return examined, nil
	}
	return examined, remainder
}

// findScanBlocker returns a lock in examined that could change the result of scan, or nil.
//
// A skip-locked scan waits for no undecided lock. If it exhausted its range, it does wait for a
// released put, so that a worker finds the job whose enqueue was just acknowledged.
func (l *leader) findScanBlocker(scan *wire.ScanRequest, examined *wire.KeyRange, isExhausted bool) *lock {
	if scan.SkipLocked && !isExhausted {
		return nil
	}
	iterateLocks := l.locks.iterateRange
	if scan.SkipLocked {
		iterateLocks = l.locks.iterateReleasedPuts
	}
	for held := range iterateLocks(examined.GetStart(), examined.GetEnd()) {
		if held.txn.mayCommitBy(scan.Ts) {
			return held
		}
	}
	return nil
}
