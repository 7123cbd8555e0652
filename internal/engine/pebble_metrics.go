package engine

// PebbleMetrics describes an engine's use of disk and memory.
type PebbleMetrics struct {
	DiskBytes           uint64
	CompactionDebtBytes uint64 // An estimate of what must be compacted to reach a stable shape.
	ReadAmplification   int    // The sorted runs that a read may consult.
	CompactionCount     int64  // In progress.
	WrittenBytes        uint64 // By flushes and compactions, since opening.
	MemtableBytes       uint64
	BlockCacheBytes     int64
	BlockCacheHits      int64
	BlockCacheMisses    int64
}

// GetMetrics may run concurrently with every method but Close.
func (p *Pebble) GetMetrics() PebbleMetrics {
	metrics := p.db.Metrics()
	var writtenBytes uint64
	for _, level := range metrics.Levels {
		writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return PebbleMetrics{
		DiskBytes:           metrics.DiskSpaceUsage(),
		CompactionDebtBytes: metrics.Compact.EstimatedDebt,
		ReadAmplification:   metrics.ReadAmp(),
		CompactionCount:     metrics.Compact.NumInProgress,
		WrittenBytes:        writtenBytes,
		MemtableBytes:       metrics.MemTable.Size,
		BlockCacheBytes:     metrics.BlockCache.Size,
		BlockCacheHits:      metrics.BlockCache.Hits,
		BlockCacheMisses:    metrics.BlockCache.Misses,
	}
}
