package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/primakv/primakv/internal/durable"
)

// ErrCorrupt matches the errors that report damaged or missing stored data.
var ErrCorrupt = errors.New("storage engine is corrupt")

const maxSpareBatchCount = 2

var configureAllocatorOnce = sync.OnceFunc(configureAllocator)

// PebbleConfig configures OpenPebble.
type PebbleConfig struct {
	Directory string
	// MustExist makes a Directory without an engine an ErrCorrupt instead of creating one.
	MustExist bool
	// MemoryLimit bounds the block cache and the memtables together, in bytes. Both grow on demand.
	MemoryLimit int64
	Logger      *slog.Logger
	// OnFailure receives each failed read, write or sync, on any goroutine, and must not return.
	// The engine cannot be closed afterward.
	OnFailure func(error)

	fileSystem vfs.FS // Replaced by tests.
}

// Pebble is an Engine on disk.
//
// Without its WAL, Pebble loses unflushed memtables in a crash. It queues memtables and large
// batches in commit order and installs a prefix of that queue in one manifest edit, which gives
// the crash contract of Engine.
type Pebble struct {
	config PebbleConfig
	db     *pebble.DB
	// spareBatches keep their buffers, which would otherwise grow by reallocation in each checkpoint.
	spareBatches chan *pebble.Batch
	// reservations bounds the uncommitted batches, which accumulate while Pebble stalls writes.
	reservations *semaphore.Weighted

	iteratorMutex sync.Mutex
	openIterators map[*pebble.Iterator]struct{} // Guarded by iteratorMutex.

	flushMutex sync.Mutex
	flushCount uint64 // Guarded by flushMutex. See flush_count.go.
}

// OpenPebble opens or creates the engine in config.Directory.
func OpenPebble(config PebbleConfig) (*Pebble, error) {
	if config.fileSystem == nil {
		config.fileSystem = vfs.Default
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	configureAllocatorOnce()
	p := &Pebble{config: config, spareBatches: make(chan *pebble.Batch, maxSpareBatchCount), openIterators: map[*pebble.Iterator]struct{}{}}
	p.reservations = semaphore.NewWeighted(p.getReservationLimit())
	if err := p.open(); err != nil {
		return nil, p.describeError(err)
	}
	return p, nil
}

func (p *Pebble) open() error {
	var err error
	p.flushCount, err = p.readFlushCountFile()
	isNew := errors.Is(err, fs.ErrNotExist) && !p.config.MustExist
	switch {
	case isNew:
		err = durable.MakeDirectory(p.config.fileSystem, p.config.Directory)
	case err == nil:
		err = p.verifyFlushCount()
	}
	if err != nil {
		return classifyOpenError(err)
	}
	if p.db, err = pebble.Open(p.config.Directory, p.buildOptions()); err != nil {
		return classifyOpenError(err)
	}
	if isNew {
		if err := p.writeFlushCountFile(); err != nil {
			return errors.Join(err, p.db.Close())
		}
	}
	return nil
}

// classifyOpenError marks err as corruption unless the operating system refused an operation.
// Pebble does not mark a missing or truncated table, or an unparsable manifest or options file.
func classifyOpenError(err error) error {
	var errno syscall.Errno
	if errors.Is(err, ErrCorrupt) || errors.As(err, &errno) && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// Close releases the engine without a flush, and its open iterators, on which Pebble would panic.
// No other call may be in progress or follow.
func (p *Pebble) Close() error {
	var err error
	for iterator := range p.openIterators {
		err = errors.Join(err, iterator.Close())
	}
	if err = errors.Join(err, p.db.Close()); err != nil {
		return p.describeError(err)
	}
	return nil
}

// Space implements Engine.
func (p *Pebble) Space(id SpaceID) Space { return &pebbleSpace{engine: p, id: id} }

// ListSpaces implements Engine.
func (p *Pebble) ListSpaces() []SpaceID {
	iterator, err := p.db.NewIter(nil)
	p.check(err)
	var ids []SpaceID
	for found := iterator.SeekGE(encodeKey(0, nil)); found; {
		id := decodeSpaceID(iterator.Key())
		ids = append(ids, id)
		found = iterator.SeekGE(encodeEnd(id, nil))
	}
	p.check(iterator.Close())
	return ids
}

// DropSpace implements Engine.
func (p *Pebble) DropSpace(id SpaceID) {
	p.check(p.db.DeleteRange(encodeKey(id, nil), encodeEnd(id, nil), pebble.NoSync))
}

// Flush implements Engine.
func (p *Pebble) Flush() {
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	p.flushCount++
	p.check(p.db.Set(flushCountKey, encodeFlushCount(p.flushCount), pebble.NoSync))
	p.check(p.db.Flush())
	p.check(p.writeFlushCountFile())
}

// check returns only if err is nil.
func (p *Pebble) check(err error) {
	if err == nil {
		return
	}
	err = p.describeError(err)
	if p.config.OnFailure != nil {
		p.config.OnFailure(err)
	}
	panic(err)
}

func (p *Pebble) describeError(err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return fmt.Errorf("engine %s: %w", p.config.Directory, err)
}
