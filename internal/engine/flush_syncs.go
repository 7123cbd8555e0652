package engine

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/primakv/primakv/internal/descriptors"
)

// A flush writes several tables for each space, and Pebble syncs each before it starts the next, so the latency of the disk would
// bound the rate of checkpoints. A table has to be durable only once the manifest names it. The tables of a flush are
// therefore synced concurrently, and each write to the manifest waits for them.

// flushCategory is the category with which Pebble creates the tables of a flush.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// flushSyncs tracks the syncs of flushed tables. It is safe for concurrent use.
type flushSyncs struct {
	slots     *semaphore.Weighted
	slotCount int64
	failure   atomic.Pointer[error] // The first one, which is permanent.
}

func newFlushSyncs() *flushSyncs {
	slotCount := int64(descriptors.GetFlushSyncLimit())
	return &flushSyncs{slots: semaphore.NewWeighted(slotCount), slotCount: slotCount}
}

// wait returns once the syncs that have started have ended, with the failure of any sync so far.
func (s *flushSyncs) wait() error {
	if err := s.slots.Acquire(context.Background(), s.slotCount); err != nil {
		return err
	}
	s.slots.Release(s.slotCount)
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// flushedFile is a table of a flush. Close starts its sync. Pebble closes it before it writes the manifest's edit.
type flushedFile struct {
	vfs.File
	syncs *flushSyncs
}

func (flushedFile) Sync() error { return nil }

func (flushedFile) SyncData() error { return nil }

func (f flushedFile) Close() error {
	if err := f.syncs.slots.Acquire(context.Background(), 1); err != nil {
		return err
	}
	go func() {
		defer f.syncs.slots.Release(1)
		if err := errors.Join(f.File.SyncData(), f.File.Close()); err != nil {
			f.syncs.failure.CompareAndSwap(nil, &err)
		}
	}()
	return nil
}

// orderedManifest is a manifest that receives no edit before the flushed tables are durable.
type orderedManifest struct {
	vfs.File
	engine *Pebble
}

func (m orderedManifest) Write(data []byte) (int, error) {
	m.engine.check(m.engine.flushSyncs.wait())
	return m.File.Write(data)
}

// Close also waits for the tables of a cancelled flush, so that no sync outlasts the engine.
func (m orderedManifest) Close() error {
	return errors.Join(m.engine.flushSyncs.wait(), m.File.Close())
}
