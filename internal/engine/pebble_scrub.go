package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The scrub verifies the checksums of all tables, so that damage to data that nobody reads is
// repaired before the other replicas are damaged too. See journal/table-damage.md.
const (
	// The scrub pauses for scrubPause after each scrubBurstBytes, and so reads less than 4 MiB/s.
	scrubBurstBytes = 1 << 20
	scrubPause      = 250 * time.Millisecond
	// scrubInterval separates the end of a pass from the start of the next. The first starts at once.
	scrubInterval = 10 * time.Minute
)

func (p *Pebble) scrubPeriodically(ctx context.Context) {
	for {
		p.scrubTables(ctx)
		if sleep(ctx, scrubInterval) != nil {
			return
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (p *Pebble) listTables() ([]pebble.SSTableInfo, error) {
	levels, err := p.db.SSTables()
	return slices.Concat(levels...), err
}

func (p *Pebble) scrubTables(ctx context.Context) {
	tables, err := p.listTables()
	p.check(err)
	limiter := &scrubLimiter{pause: func() error { return sleep(ctx, scrubPause) }}
	for _, table := range tables {
		path := p.config.fileSystem.PathJoin(p.config.Directory, fmt.Sprint(table.BackingSSTNum, tableExtension))
		switch err := p.verifyTable(ctx, path, limiter); {
		case ctx.Err() != nil:
			return
		case err == nil, errors.Is(err, fs.ErrNotExist): // A compaction has deleted it.
		case pebble.IsCorruptionError(err), errors.Is(err, syscall.EIO):
			p.handleDamagedTable(table.Smallest.UserKey, describeTableError(path, err))
		default:
			p.config.Logger.Warn("cannot scrub a table", "error", describeTableError(path, err))
		}
	}
}

// verifyTable bypasses the block cache, which could hide the damage.
func (p *Pebble) verifyTable(ctx context.Context, path string, limiter *scrubLimiter) error {
	file, err := p.config.fileSystem.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(limitedFile{File: file, limiter: limiter})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(ctx, readable, p.readerOptions)
	if err != nil {
		return err
	}
	return reader.ValidateBlockChecksums() // The reader holds no resource but file.
}

type scrubLimiter struct {
	pause      func() error
	burstBytes int // Read since the last pause.
}

type limitedFile struct {
	vfs.File
	limiter *scrubLimiter
}

func (f limitedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for f.limiter.burstBytes += len(buffer); f.limiter.burstBytes > scrubBurstBytes; f.limiter.burstBytes -= scrubBurstBytes {
		if err := f.limiter.pause(); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(buffer, offset)
}
