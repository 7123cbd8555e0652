package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
)

const (
	// exchangeTimeout bounds the wait for the slowest generator.
	exchangeTimeout = 10 * time.Minute
	// startDelay is the time for every generator to learn a common start.
	startDelay = time.Second
	// lockCleanupTimeout bounds the wait for the leaders to sweep abandoned locks.
	lockCleanupTimeout = 30 * time.Second
)

// exchange is a barrier: it stores this generator's value for stage, waits for those of all
// generators and returns them. client may be nil for a single generator.
func exchange[T any](ctx context.Context, client *primakv.Client, options *Options, stage string, value T) ([]T, error) {
	if client == nil {
		return []T{value}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	keys := make([][]byte, options.GeneratorCount)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "bench/{%s}/%s/%d", options.RunID, stage, index)
	}
	encoded, err := json.Marshal(value)
	if err == nil {
		err = putOnce(ctx, client, keys[options.GeneratorIndex], encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("run %q, stage %s: %w", options.RunID, stage, err)
	}
	encodedValues, err := waitForKeys(ctx, client, keys)
	if err != nil {
		return nil, fmt.Errorf("wait for the other generators: %w", err)
	}
	values := make([]T, len(keys))
	for index := range values {
		if err := json.Unmarshal(encodedValues[index], &values[index]); err != nil {
			return nil, fmt.Errorf("decode %s: %w", keys[index], err)
		}
	}
	return values, nil
}

func putOnce(ctx context.Context, client *primakv.Client, key, value []byte) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	return updateUntilCommitted(ctx, client, func(txn *primakv.Txn) error {
		if _, err := txn.Get(ctx, key); err == nil {
			return errors.New("the run ID and generator index have been used before on this cluster")
		} else if !errors.Is(err, primakv.ErrNotFound) {
			return err
		}
		return txn.Put(key, value)
	})
}

func waitForKeys(ctx context.Context, client *primakv.Client, keys [][]byte) ([][]byte, error) {
	for {
		values, err := readKeys(ctx, client, keys)
		missingIndex := slices.IndexFunc(values, func(value []byte) bool { return value == nil })
		if err != nil || missingIndex < 0 {
			return values, err
		}
		if time.Sleep(pollInterval); ctx.Err() != nil {
			return nil, fmt.Errorf("key %s is absent: %w", keys[missingIndex], ctx.Err())
		}
	}
}

// joinRun waits for all generators, and checks that they agree on the options that select keys.
func joinRun(ctx context.Context, client *primakv.Client, options *Options, workload string) error {
	own := fmt.Sprintf("%s --generator-count %d --tenants %d --distribution %s --partitions %d --resident-keys %d",
		workload, options.GeneratorCount, options.Tenants, options.Distribution, options.Partitions, options.ResidentKeys)
	if options.GeneratorCount > 1 {
		options.logProgress("waiting for the %d generators of run %q", options.GeneratorCount, options.RunID)
	}
	all, err := exchange(ctx, client, options, "join", own)
	for index, other := range all {
		if other != own {
			return fmt.Errorf("generator %d runs %q, expected %q", index, other, own)
		}
	}
	return err
}

// agreeOnStart returns Options.StartAt, or a later time if some generator is not ready by then.
func agreeOnStart(ctx context.Context, client *primakv.Client, options *Options) (time.Time, error) {
	earliest := time.Now()
	if options.GeneratorCount > 1 {
		earliest = earliest.Add(startDelay)
	}
	proposals, err := exchange(ctx, client, options, "start", earliest)
	if err != nil {
		return time.Time{}, err
	}
	start := slices.MaxFunc(append(proposals, options.StartAt, time.Now()), time.Time.Compare)
	if !options.StartAt.IsZero() && start.After(options.StartAt) {
		options.logProgress("starting %v after --start-at", start.Sub(options.StartAt).Round(time.Millisecond))
	}
	return start, nil
}

// countRemainingLocks waits until no lock matches isOwn, or until timeout. It reads no key, so only
// the cluster's own sweep can remove them.
func countRemainingLocks(ctx context.Context, client *primakv.Client, timeout time.Duration, isOwn func(key []byte) bool) (int, error) {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithTimeout(ctx, timeout+controlTimeout)
	defer cancel()
	for {
		lockCount, err := countLocks(ctx, client, isOwn)
		if err != nil && (!coordinator.IsRetryable(err) || ctx.Err() != nil) {
			return 0, fmt.Errorf("list locks: %w", err)
		}
		if err == nil && (lockCount == 0 || time.Now().After(deadline)) {
			return lockCount, nil
		}
		time.Sleep(pollInterval)
	}
}

func countLocks(ctx context.Context, client *primakv.Client, isOwn func(key []byte) bool) (lockCount int, err error) {
	for lock, err := range client.ListLocks(ctx) {
		if err != nil {
			return 0, err
		}
		if isOwn(lock.Key) || isOwn(lock.Txn.Primary) {
			lockCount++
		}
	}
	return lockCount, nil
}
