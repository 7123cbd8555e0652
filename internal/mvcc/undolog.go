package mvcc

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/engine"
)

// undoAddress is a chunk number and an offset. Addresses ascend and are never 0.
type undoAddress uint64

const (
	undoOffsetBits     = 15 // log2(maxBlockSize)
	reloadedChunkCount = 32
	// maxUndoRunCount bounds the manifest, to which each checkpoint adds a run while a snapshot pins the safe point.
	maxUndoRunCount = 256
)

func makeUndoAddress(chunkNumber uint64, offset int) undoAddress {
	return undoAddress(chunkNumber<<undoOffsetBits | uint64(offset))
}

func (a undoAddress) split() (chunkNumber uint64, offset int) {
	return uint64(a >> undoOffsetBits), int(a & (1<<undoOffsetBits - 1))
}

func makeChunkKey(chunkNumber uint64) []byte {
	return makeKey(undoPrefix, uint64(makeUndoAddress(chunkNumber, 0)))
}

// undoLog is an append-only sequence of chunks of records. A suffix of the chunks is resident. Each
// earlier chunk has expired or is in the engine.
type undoLog struct {
	space     engine.Space
	chunkSize int

	resident      []undoChunk
	residentBytes int
	nextNumber    uint64
	// The unexpired chunks below sealedBelow belong to a checkpoint and are immutable. Those below
	// storedBelow belong to one that has ended.
	sealedBelow, storedBelow uint64
	unstoredBytes            int
	runs                     []undoRun

	reloaded      [reloadedChunkCount]undoChunk // Direct-mapped by number.
	reloadedBytes int
}

type undoChunk struct {
	number    uint64
	data      []byte
	expiresAt Timestamp // No read at or above it needs a record of the chunk.
}

// undoRun is the sequence of chunks that one checkpoint, or several consecutive ones, stored. It ends where the next run starts.
type undoRun struct {
	firstNumber uint64
	expiresAt   Timestamp
}

func newUndoLog(space engine.Space, chunkSize int) undoLog {
	return undoLog{space: space, chunkSize: chunkSize, nextNumber: 1}
}

func (u *undoLog) getUsage() int { return u.residentBytes + u.reloadedBytes }

// append adds record, which no read at or above expiresAt needs.
func (u *undoLog) append(record *undoRecord, expiresAt Timestamp) undoAddress {
	chunk := u.reserve(maxRecordHeaderSize + len(record.previous.value))
	address := makeUndoAddress(chunk.number, len(chunk.data))
	chunk.data = appendUndoRecord(chunk.data, record)
	chunk.expiresAt = max(chunk.expiresAt, expiresAt)
	return address
}

// reserve returns the last chunk, after adding one unless it has size free bytes.
func (u *undoLog) reserve(size int) *undoChunk {
	if len(u.resident) > 0 {
		last := &u.resident[len(u.resident)-1]
		if last.number >= u.sealedBelow && len(last.data)+size <= min(cap(last.data), u.chunkSize) {
			return last
		}
	}
	size = max(size, chooseAllocationSize(u.residentBytes, u.chunkSize))
	u.resident = append(u.resident, undoChunk{number: u.nextNumber, data: make([]byte, 0, size)})
	u.nextNumber++
	u.residentBytes += size
	u.unstoredBytes += size
	return &u.resident[len(u.resident)-1]
}

func (u *undoLog) isResident(address undoAddress) bool {
	number, _ := address.split()
	return number >= u.nextNumber-uint64(len(u.resident))
}

// read returns the record at address, which has not expired or is resident.
func (u *undoLog) read(address undoAddress) undoRecord {
	number, offset := address.split()
	if u.isResident(address) {
		return decodeUndoRecord(u.resident[number-u.resident[0].number].data[offset:])
	}
	chunk := &u.reloaded[number%reloadedChunkCount]
	if chunk.number != number {
		data, found := u.space.Get(makeChunkKey(number), nil)
		if !found {
			panic(fmt.Sprintf("mvcc: undo chunk %d is missing: a read is below the safe point", number))
		}
		u.reloadedBytes += cap(data) - cap(chunk.data)
		*chunk = undoChunk{number: number, data: data}
	}
	return decodeUndoRecord(chunk.data[offset:])
}

// buildSkip returns a link from record, which is about to be appended, over about span records. It
// stops early at the safe point, and rather than read the engine.
func (u *undoLog) buildSkip(record *undoRecord, span uint64, safePoint Timestamp) skipLink {
	var link skipLink
	minCommitTS := record.commitTS
	for address := record.previous.undo; link.distance+1 < span && u.isResident(address); {
		older := u.read(address)
		hop := skipLink{target: address, minCommitTS: older.commitTS}
		if older.skip.distance != 0 {
			hop = older.skip
		}
		if minCommitTS = min(minCommitTS, hop.minCommitTS); minCommitTS <= safePoint {
			break
		}
		link = skipLink{target: hop.target, minCommitTS: minCommitTS, distance: link.distance + 1 + hop.distance}
		if hop.target != address {
			if !u.isResident(hop.target) {
				break
			}
			older = u.read(hop.target)
		}
		address = older.previous.undo
	}
	return link
}

func (u *undoLog) dropExpired(safePoint Timestamp) {
	for len(u.resident) > 0 && u.resident[0].expiresAt <= safePoint {
		u.dropOldest()
	}
}

// evictStored evicts stored chunks until the log holds at most limit bytes.
func (u *undoLog) evictStored(limit int) {
	for u.getUsage() > limit && len(u.resident) > 0 && u.resident[0].number < u.storedBelow {
		u.dropOldest()
	}
	if u.reloadedBytes > limit {
		u.reloaded, u.reloadedBytes = [reloadedChunkCount]undoChunk{}, 0
	}
}

func (u *undoLog) dropOldest() {
	oldest := &u.resident[0]
	u.residentBytes -= cap(oldest.data)
	if oldest.number >= u.storedBelow {
		u.unstoredBytes -= cap(oldest.data)
	}
	*oldest = undoChunk{}
	u.resident = u.resident[1:]
}

// getUnstored returns the resident chunks that no ended checkpoint has stored.
func (u *undoLog) getUnstored() []undoChunk {
	count := min(u.nextNumber-u.storedBelow, uint64(len(u.resident)))
	return u.resident[len(u.resident)-int(count):]
}

// undoCheckpoint is the change to the stored log. The chunks [deleteFrom, keepFrom) have expired.
type undoCheckpoint struct {
	chunks               []undoChunk
	deleteFrom, keepFrom uint64
}

func (u *undoLog) beginCheckpoint(safePoint Timestamp) undoCheckpoint {
	u.sealedBelow = u.nextNumber
	chunks := slices.Clone(u.getUnstored())
	if len(chunks) > 0 {
		run := undoRun{firstNumber: chunks[0].number}
		for _, chunk := range chunks {
			run.expiresAt = max(run.expiresAt, chunk.expiresAt)
		}
		u.runs = append(u.runs, run)
	}
	deleteFrom := u.getFirstStoredNumber()
	for len(u.runs) > 0 && u.runs[0].expiresAt <= safePoint {
		u.runs = u.runs[1:]
	}
	if len(u.runs) > maxUndoRunCount {
		u.mergeShortRuns()
	}
	return undoCheckpoint{chunks: chunks, deleteFrom: deleteFrom, keepFrom: u.getFirstStoredNumber()}
}

// mergeShortRuns leaves at most about half of maxUndoRunCount. The first run keeps its expiry, on which cleanupSchedule may rely.
func (u *undoLog) mergeShortRuns() {
	minChunkCount := (u.nextNumber-u.runs[0].firstNumber)/(maxUndoRunCount/2) + 1
	merged := slices.Clone(u.runs[:2])
	for _, run := range u.runs[2:] {
		if last := &merged[len(merged)-1]; run.firstNumber-last.firstNumber < minChunkCount {
			last.expiresAt = max(last.expiresAt, run.expiresAt)
		} else {
			merged = append(merged, run)
		}
	}
	u.runs = merged
}

func (u *undoLog) getFirstStoredNumber() uint64 {
	if len(u.runs) == 0 {
		return u.nextNumber
	}
	return u.runs[0].firstNumber
}

func (c undoCheckpoint) write(batch engine.Batch) {
	if c.deleteFrom < c.keepFrom {
		// Pebble drops a table without a compaction only if one deletion covers all of it.
		batch.DeleteRange(makeChunkKey(0), makeChunkKey(c.keepFrom))
	}
	for _, chunk := range c.chunks {
		batch.Set(makeChunkKey(chunk.number), chunk.data)
	}
}

func (u *undoLog) endCheckpoint() {
	u.storedBelow = u.sealedBelow
	u.unstoredBytes = sumChunkBytes(u.getUnstored())
}

func sumChunkBytes(chunks []undoChunk) (size int) {
	for _, chunk := range chunks {
		size += cap(chunk.data)
	}
	return size
}

func (u *undoLog) appendManifest(buffer []byte) []byte {
	buffer = appendUvarints(buffer, u.nextNumber, uint64(len(u.runs)))
	for _, run := range u.runs {
		buffer = appendUvarints(buffer, run.firstNumber, run.expiresAt)
	}
	return buffer
}

func (u *undoLog) restoreManifest(input *decoder) {
	u.nextNumber = input.readUvarint()
	u.sealedBelow, u.storedBelow = u.nextNumber, u.nextNumber
	for range input.readUvarint() {
		u.runs = append(u.runs, undoRun{input.readUvarint(), input.readUvarint()})
	}
}
