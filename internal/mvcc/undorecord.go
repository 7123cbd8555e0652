package mvcc

import "encoding/binary"

// undoRecord describes one write and holds the state that it replaced. The records of a key form a
// chain through previous.undo, in order of arrival.
type undoRecord struct {
	commitTS Timestamp
	isDelta  bool
	delta    uint64
	isBlind  bool // The replaced state was in the engine, and previous is not set.
	previous keyState
	skip     skipLink
}

// skipLink points from a record to an older one of its chain. The zero value is no link.
type skipLink struct {
	target      undoAddress
	minCommitTS Timestamp // Over the records from the link's owner to target, inclusive, or else that of a chainStart.
	distance    uint64    // In records. It is 0 in a link to a chainStart, which buildSkip does not follow.
}

// chainStart is an early record of a key. A rollback from the engine begins there, and new records link to it once it is no longer
// resident, so a read at a pinned safe point skips the writes between them. The zero value is none. See journal/bug-backup-from-slow-disk.md.
type chainStart struct {
	address undoAddress
	// minCommitTS is at most the commitTS of the state after that record, and of each later record. A rollback to a lower
	// timestamp therefore reaches address, and reapplies no delta on the way. Once the safe point reaches it, the next write becomes the start.
	minCommitTS Timestamp
}

const (
	recordIsDelta = 1 << iota
	recordIsBlind
	recordHasSkip

	maxRecordHeaderSize = 1 + 2*8 + 3*binary.MaxVarintLen64 + maxStateHeaderSize

	// skipInterval is the number of writes to a key per skip link.
	skipInterval = 32
	// minSkippedChainLength is about the number of unexpired records from which a key gets skip links.
	minSkippedChainLength = 128
)

// getSkipSpan returns how many records the link of a key's writeCount-th write should skip, or 0
// for no link. As in a Fenwick tree, a search then reads a polylogarithmic number of records.
func getSkipSpan(writeCount uint16) uint64 {
	switch {
	case writeCount%skipInterval != 0:
		return 0
	case writeCount == 0:
		return 1 << 16
	}
	return uint64(writeCount & -writeCount)
}

// isFrequentlyWritten reports whether writes at this distance make a chain that needs skip links.
// Building a link reads the records that it skips, which for a rarely written key are cache misses.
// Few writes can be that far apart, so the chain gains few records without a link.
func isFrequentlyWritten(previousTS, commitTS, safePoint Timestamp) bool {
	return commitTS-previousTS <= (commitTS-safePoint)/minSkippedChainLength
}

func appendUndoRecord(buffer []byte, record *undoRecord) []byte {
	hasSkip := record.skip.target != 0
	flags := encodeFlag(record.isDelta, recordIsDelta) | encodeFlag(record.isBlind, recordIsBlind) | encodeFlag(hasSkip, recordHasSkip)
	buffer = binary.LittleEndian.AppendUint64(append(buffer, flags), record.commitTS)
	if record.isDelta {
		buffer = binary.LittleEndian.AppendUint64(buffer, record.delta)
	}
	if hasSkip {
		buffer = appendUvarints(buffer, uint64(record.skip.target), record.skip.minCommitTS, record.skip.distance)
	}
	return appendKeyState(buffer, record.previous)
}

func decodeUndoRecord(input decoder) undoRecord {
	flags := input.readByte()
	record := undoRecord{commitTS: input.readUint64(), isDelta: flags&recordIsDelta != 0, isBlind: flags&recordIsBlind != 0}
	if record.isDelta {
		record.delta = input.readUint64()
	}
	if flags&recordHasSkip != 0 {
		record.skip = skipLink{undoAddress(input.readUvarint()), input.readUvarint(), input.readUvarint()}
	}
	record.previous = input.readKeyState()
	return record
}
