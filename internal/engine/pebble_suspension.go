package engine

import (
	"context"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble avoids a damaged table below level 0. For one in level 0, it picks the same failing compaction before any other,
// so each flush adds tables that nothing merges. It picks no input of a running compaction, though, and merges the
// tables above those. The engine therefore suspends such a compaction at the failed read until the damage ends.
// See journal/bug-damaged-table-stops-compactions.md.

// compactionFunction is the function of Pebble that reads the inputs of a compaction, without the database's mutex.
const compactionFunction = "pebble/v2.(*DB).compactAndWrite"

// maxStackDepth exceeds the number of frames between compactionFunction and an event listener.
const maxStackDepth = 64

// isCalledByCompaction inspects the stack, because a pebble.DataCorruptionInfo does not identify the reader.
func isCalledByCompaction() bool {
	callers := make([]uintptr, maxStackDepth)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for {
		frame, hasMore := frames.Next()
		if isCompaction := strings.HasSuffix(frame.Function, compactionFunction); isCompaction || !hasMore {
			return isCompaction
		}
	}
}

// suspendCompaction blocks a compaction that has found damage in level 0 until that damage or ctx ends. For any other
// reader, it returns at once.
func (p *Pebble) suspendCompaction(ctx context.Context, info pebble.DataCorruptionInfo) {
	if !isCalledByCompaction() || !p.isDamagedInLevelZero(info) {
		return
	}
	p.scheduler.runWithoutSlot(func() {
		for isDamaged := true; isDamaged; {
			isDamaged = sleep(ctx, compactionBackoff) == nil && p.isDamagedInLevelZero(info)
		}
	})
}

// isDamagedInLevelZero is false for a table of mirrored keys, which the engine rewrites.
func (p *Pebble) isDamagedInLevelZero(info pebble.DataCorruptionInfo) bool {
	firstKey := info.Bounds.Start
	if _, isRedundant := findRedundantRegion(firstKey); isRedundant || p.GetDamage(decodeSpaceID(firstKey)) == nil {
		return false
	}
	levels := p.listLevels(pebble.WithKeyRangeFilter(firstKey, slices.Concat(firstKey, []byte{0})))
	return slices.ContainsFunc(levels[0], func(table pebble.SSTableInfo) bool {
		return getTableName(table.BackingSSTNum) == filepath.Base(info.Path)
	})
}

// widenTables makes the next tables of each first byte in batch overlap each other while a compaction is suspended. Within level 0,
// Pebble merges only tables that share a key with three others, which those of ascending keys do not. The deletion of
// range keys widens a table and changes no entry: the engine uses only point keys.
func (p *Pebble) widenTables(batch *pebble.Batch) {
	if p.scheduler.suspendedCount.Load() == 0 {
		return
	}
	widened := map[string]bool{}
	for reader := batch.Reader(); ; {
		_, storedKey, _, ok, err := reader.Next()
		if p.check(err); !ok {
			return
		}
		start := storedKey[:min(len(storedKey), prefixSize+1)]
		if widened[string(start)] {
			continue
		}
		widened[string(start)] = true
		if _, isRedundant := findRedundantRegion(start); !isRedundant {
			_, end, _ := findSpanEnd(start)
			p.check(p.db.RangeKeyDelete(start, end, pebble.NoSync))
		}
	}
}
