package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble is content with a tenth to a third of the data above the last level. After a queue has rewritten its jobs,
// all of that hides older values, which can exceed the disk reserve. See journal/full-disk.md.

// reclaimOverwrittenSpace merges the upper levels into the last one while the disk is full, until ctx ends.
func (p *Pebble) reclaimOverwrittenSpace(ctx context.Context) {
	for sleep(ctx, cmp.Or(p.config.reclaimDelay, defaultReclaimDelay)) == nil {
		p.updateTableEnds()                                         // For the flushes that Pebble starts by itself.
		for p.isDiskFull() && p.db.Metrics().Snapshots.Count == 0 { // A compaction would keep what an open View may read.
			bounds, found := p.findOverwrittenTable()
			// An error is a lack of space, or damage, which its listener has recorded.
			if !found || p.db.Compact(ctx, bounds.start, bounds.end, false) != nil {
				break
			}
		}
	}
}

// findOverwrittenTable returns the range of a table below level 0 that may hide 1/maxRewriteRatio of the last level under it.
func (p *Pebble) findOverwrittenTable() (bounds region, found bool) {
	levels := p.listLevels()
	lastIndex := len(levels) - 1
	for _, table := range slices.Backward(slices.Concat(levels[1:lastIndex]...)) {
		bounds = region{table.Smallest.UserKey, slices.Concat(table.Largest.UserKey, []byte{0})}
		if _, isRedundant := findRedundantRegion(bounds.start); isRedundant || p.GetDamage(decodeSpaceID(bounds.start)) != nil {
			continue
		}
		var lastLevelBytes uint64
		for _, below := range p.listLevels(pebble.WithKeyRangeFilter(bounds.start, bounds.end))[lastIndex] {
			lastLevelBytes += below.Size
		}
		if lastLevelBytes > 0 && lastLevelBytes <= table.Size*maxRewriteRatio {
			return bounds, true
		}
	}
	return region{}, false
}
