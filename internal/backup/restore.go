package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

const (
	// A batch is the entries of one transaction, all on one shard. It is full at either limit.
	fullBatchSize     = 512 << 10
	fullBatchKeyCount = 4096
	// maxPendingSize bounds the batches that are not yet full, by lowering fullBatchSize.
	maxPendingSize = 256 << 20

	// lockTTL covers a saturated cluster's queues. It also delays a rerun after a crash.
	lockTTL = 5 * time.Second
)

// restoreRun is one call of Restore.
type restoreRun struct {
	cluster *client.Client
	options Options
	marker  marker
}

// Restore loads the backup into cluster, which must be empty or hold an unfinished restore of the
// same backup. After ErrIncomplete, it should be called again. Until it succeeds, other clients get
// coordinator.ErrUnavailable.
func (f *File) Restore(ctx context.Context, cluster *client.Client, options Options) error {
	cluster.IgnoreRestore()
	run := &restoreRun{cluster: cluster, options: options, marker: newMarker(f.Summary)}
	switch err := run.runTxn(ctx, run.marker.acquire); {
	case errors.Is(err, coordinator.ErrOutcomeUnknown):
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	case errors.Is(err, ErrNotEmpty):
		// An earlier run may have stopped between its last two steps.
		return errors.Join(err, run.publishMarker(ctx))
	case err != nil:
		return err
	}
	err := run.publishMarker(ctx)
	if err == nil {
		err = run.loadEntries(ctx, f)
	}
	if err == nil {
		return run.finish(ctx)
	}
	if errors.Is(err, errSuperseded) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrIncomplete, err)
}

// finish lets applications use the cluster.
func (r *restoreRun) finish(ctx context.Context) error {
	err := r.runTxn(ctx, r.marker.release)
	if err == nil {
		err = r.publishMarker(ctx)
	}
	if err != nil && !errors.Is(err, errSuperseded) {
		return fmt.Errorf("all keys were loaded, but the restore may not be marked as finished; a rerun marks it, even if it reports that the cluster is not empty: %w", err)
	}
	return err
}

// publishMarker tells the oracle whether a marker exists. It refuses applications while one does.
func (r *restoreRun) publishMarker(ctx context.Context) error {
	return r.runTxn(ctx, func(ctx context.Context, txn *client.Txn) error {
		stored, err := readMarker(ctx, txn)
		if err != nil {
			return err
		}
		return r.cluster.SetRestoreState(ctx, &wire.RestoreState{Ts: txn.ID().StartTS, IsIncomplete: stored != nil})
	})
}

func (r *restoreRun) runTxn(ctx context.Context, body func(context.Context, *client.Txn) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	return r.cluster.Run(ctx, coordinator.Options{LockTTL: lockTTL}, func(txn *client.Txn) error { return body(ctx, txn) })
}

func (r *restoreRun) loadEntries(ctx context.Context, file *File) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var writers errgroup.Group
	writers.SetLimit(r.options.Concurrency)
	err := splitIntoBatches(ctx, file, r.cluster.ShardCount(), func(batch block) {
		writers.Go(func() error {
			err := r.writeBatch(ctx, batch)
			if err != nil {
				cancel(err)
			}
			return err
		})
	})
	if err != nil {
		cancel(err)
	}
	if cmp.Or(writers.Wait(), err) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// splitIntoBatches passes every entry of file to emit, in batches for the shards of a cluster.
func splitIntoBatches(ctx context.Context, file *File, shardCount int, emit func(block)) error {
	batches, fullSize := make([]block, shardCount), min(fullBatchSize, maxPendingSize/shardCount)
	summary, err := readBackup(ctx, file.newReader(), func(key, value []byte) error {
		batch := &batches[keyspace.LocateKey(key, shardCount)-1]
		if batch.appendEntry(key, value); len(batch.data) >= fullSize || batch.entryCount == fullBatchKeyCount {
			emit(*batch)
			*batch = block{}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if summary.Checksum != file.Checksum {
		return errors.New("the file was replaced after its verification")
	}
	for _, batch := range batches {
		if batch.entryCount > 0 {
			emit(batch)
		}
	}
	return nil
}

func (r *restoreRun) writeBatch(ctx context.Context, batch block) error {
	err := r.runTxn(ctx, func(ctx context.Context, txn *client.Txn) error {
		if err := r.marker.checkHeld(ctx, txn); err != nil {
			return err
		}
		return visitEntries(batch.data, txn.Put)
	})
	if unknown, ok := errors.AsType[*coordinator.OutcomeUnknownError](err); ok {
		return unknown.Cause // A rerun writes the batch again, whatever its outcome.
	}
	if err == nil {
		r.options.OnProgress(batch.entryCount)
	}
	return err
}
