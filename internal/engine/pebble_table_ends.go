package engine

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction takes whole tables and all that they overlap, and getBaseLevelSize bounds that only by the disk's capacity at
// opening. On a full disk, new tables therefore also end where they would overlap more than the free space can rewrite.
// See journal/bug-compactions-need-free-space.md.
const (
	// freeSpaceToOverlapRatio leaves room for the upper input of a compaction, and for the log.
	freeSpaceToOverlapRatio = 4
	// maxTableEndCount bounds the further tables of each flush, which need a block and an inode each.
	maxTableEndCount = 64
)

// updateTableEnds sets tableEnds for the current tables and free space.
func (p *Pebble) updateTableEnds() {
	var ends [][]byte
	if p.isDiskFull() {
		ends = computeTableEnds(p.listLevels()[1:], uint64(p.config.Volume.GetSpace().FreeBytes))
	}
	p.tableEnds.Store(&ends)
}

// computeTableEnds returns sorted keys that divide each of levels into parts whose rewrite fits freeBytes.
func computeTableEnds(levels [][]pebble.SSTableInfo, freeBytes uint64) (ends [][]byte) {
	var totalBytes uint64
	for _, table := range slices.Concat(levels...) {
		totalBytes += table.Size
	}
	// A power of two keeps the ends of successive flushes equal. Otherwise their tables would form one chain of overlaps.
	maxPartBytes := uint64(1) << bits.Len64(max(freeBytes/freeSpaceToOverlapRatio/2, 2*totalBytes/maxTableEndCount))
	for _, level := range levels {
		var partBytes uint64
		for _, table := range level {
			if partBytes > 0 && partBytes+table.Size > maxPartBytes {
				ends, partBytes = append(ends, bytes.Clone(table.Smallest.UserKey)), 0
			}
			partBytes += table.Size
		}
	}
	slices.SortFunc(ends, bytes.Compare)
	return slices.CompactFunc(ends, bytes.Equal)
}

// limitTableEnd returns the first of tableEnds after storedKey, if that precedes end. Mirrored keys keep their tables.
func (p *Pebble) limitTableEnd(storedKey, end []byte) []byte {
	ends := p.tableEnds.Load()
	if _, isRedundant := findRedundantRegion(storedKey); ends == nil || isRedundant {
		return end
	}
	index, isEqual := slices.BinarySearchFunc(*ends, storedKey, bytes.Compare)
	if isEqual {
		index++
	}
	if index < len(*ends) && bytes.Compare((*ends)[index], end) < 0 {
		return (*ends)[index]
	}
	return end
}
