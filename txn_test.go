package primakv_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
)

// longTTL keeps a slow machine from expiring the locks of a test that does not retry.
var longTTL = primakv.WithLockTTL(primakv.MaxLockTTL)

func TestSnapshotAndEmptyValues(t *testing.T) {
	f := newFixture(t)
	keys, earlier := f.makeKeys(10), f.begin()
	f.write(keys, "")
	f.expectValues(keys, []byte{})
	_, err := earlier.Get(f.ctx, keys[0])
	require.ErrorIs(t, err, primakv.ErrNotFound)
	require.NoError(t, earlier.Commit(f.ctx))

	require.NoError(t, client.Update(f.ctx, func(txn *primakv.Txn) error { return txn.Delete(keys[0]) }))
	f.expectValues(keys[:1], nil)
	require.ErrorContains(t, client.View(f.ctx, func(txn *primakv.Txn) error { return txn.Delete(keys[1]) }), "read-only")
}

func TestUpdateRollsBackOnErrorAndPanic(t *testing.T) {
	f := newFixture(t)
	keys, failure := f.makeKeys(3), errors.New("refused by the application")
	require.Equal(t, failure, client.Update(f.ctx, func(txn *primakv.Txn) error {
		require.NoError(t, putAll(txn, keys, "value"))
		return failure
	}))
	var leaked *primakv.Txn
	require.Panics(t, func() {
		_ = client.Update(f.ctx, func(txn *primakv.Txn) error {
			leaked = txn
			require.NoError(t, putAll(txn, keys, "value"))
			panic(failure)
		})
	})
	require.ErrorIs(t, leaked.Commit(f.ctx), primakv.ErrTxnAborted)
	f.expectValues(keys, nil)
}

func TestUpdateDoesNotRerunAttemptThatCanCommit(t *testing.T) {
	f := newFixture(t)
	runCount := 0
	var prepared primakv.PreparedTxn
	err := client.Update(f.ctx, func(txn *primakv.Txn) (err error) {
		if runCount++; runCount > 1 {
			_, err = client.CommitPrepared(f.ctx, prepared)
			require.ErrorIs(t, err, primakv.ErrTxnAborted)
			return nil
		}
		require.NoError(t, putAll(txn, f.makeKeys(3), "value"))
		prepared, err = txn.Prepare(f.ctx)
		require.NoError(t, err)
		return primakv.ErrUnavailable
	}, longTTL)
	require.NoError(t, err)
	require.Equal(t, 2, runCount)
}

func TestWriteSkewNeedsSnapshotIsolation(t *testing.T) {
	for isolation, expected := range map[primakv.Isolation]error{primakv.Serializable: primakv.ErrConflict, primakv.Snapshot: nil} {
		f := newFixture(t)
		keys := f.makeKeys(3)
		pointReader := f.beginWrite(keys[:1], "value", primakv.WithIsolation(isolation), longTTL)
		_, err := pointReader.BatchGet(f.ctx, keys)
		require.NoError(t, err)
		rangeReader := f.beginWrite(keys[1:2], "value", primakv.WithIsolation(isolation), longTTL)
		f.scanKeys(rangeReader, f.makeKey(""), primakv.ScanOptions{})

		f.write(keys[2:], "value")
		require.ErrorIs(t, pointReader.Commit(f.ctx), expected)
		require.ErrorIs(t, rangeReader.Commit(f.ctx), expected)
		f.waitUntilUnlocked()
	}
}

func TestLimitedScanIgnoresLaterKeys(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(4)
	f.write(keys, "old")
	txn := f.begin(longTTL)
	require.Equal(t, keys[:2], f.scanKeys(txn, f.makeKey(""), primakv.ScanOptions{Limit: 2}))
	require.NoError(t, txn.Delete(keys[0]))
	f.write(keys[2:], "new")
	require.NoError(t, txn.Commit(f.ctx))
}

func TestContendedCountersLoseNoUpdate(t *testing.T) {
	const workerCount, updateCount = 16, 10
	f := newFixture(t)
	keys := f.makeKeys(2)
	var group errgroup.Group
	group.SetLimit(workerCount)
	for range workerCount * updateCount {
		group.Go(func() error {
			return client.Update(f.ctx, func(txn *primakv.Txn) error {
				values, err := txn.BatchGet(f.ctx, keys[:1])
				if err != nil {
					return err
				}
				count := binary.LittleEndian.Uint64(append(values[0], make([]byte, 8)...))
				return errors.Join(txn.Put(keys[0], binary.LittleEndian.AppendUint64(nil, count+1)), txn.Add(keys[1], 1))
			})
		})
	}
	require.NoError(t, group.Wait())
	f.expectValues(keys, binary.LittleEndian.AppendUint64(nil, workerCount*updateCount))
}

func TestAddRefusesOtherValues(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	f.write(keys, "text")
	require.ErrorContains(t, client.Update(f.ctx, func(txn *primakv.Txn) error { return txn.Add(keys[0], 1) }), "8-byte integer")
	f.expectValues(keys, []byte("text"))
}

func TestSkipLockedWorkersGetDifferentEntries(t *testing.T) {
	f := newFixture(t)
	prefix := f.makeKey("{queue}/")
	var keys [][]byte
	for index := range 64 {
		keys = append(keys, fmt.Appendf(slices.Clip(prefix), "%02d", index))
	}
	f.write(keys, "job")
	claimed := make([][]byte, len(keys))
	var group errgroup.Group
	for index := range claimed {
		group.Go(func() error {
			return client.Update(f.ctx, func(txn *primakv.Txn) error {
				for entry, err := range txn.Scan(f.ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{Limit: 1, SkipLocked: true}) {
					if claimed[index] = entry.Key; err != nil {
						return err
					}
					return txn.Delete(entry.Key)
				}
				return primakv.ErrConflict // An empty result proves nothing.
			})
		})
	}
	require.NoError(t, group.Wait())
	require.ElementsMatch(t, keys, claimed)
}

func TestLargestTxn(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(primakv.MaxTxnKeys)
	f.write(keys, "value")
	f.expectValues(keys, []byte("value"))
	txn := f.begin()
	slices.Reverse(keys)
	require.True(t, slices.EqualFunc(keys, f.scanKeys(txn, f.makeKey(""), primakv.ScanOptions{Reverse: true, KeysOnly: true}), slices.Equal))
	require.NoError(t, txn.Rollback(f.ctx))
}

func TestLargestKeysAndValues(t *testing.T) {
	f := newFixture(t)
	keys, value := f.makeKeys(9), strings.Repeat("v", primakv.MaxValueSize)
	for index, key := range keys {
		keys[index] = append(key, "{one shard}"+strings.Repeat("k", primakv.MaxKeySize)...)[:primakv.MaxKeySize]
	}
	f.write(keys, value)
	f.expectValues(keys, []byte(value))
	txn := f.beginWrite(keys, value)
	require.ErrorIs(t, txn.Put(f.makeKey("another"), []byte(value)), primakv.ErrTooLarge)
	require.NoError(t, txn.Rollback(f.ctx))
}

// commitWithRisingTimeouts writes keys repeatedly, so that the timeout interrupts each step of a commit.
// checkResult receives the result of each Commit, and reports whether the transaction has committed.
func (f fixture) commitWithRisingTimeouts(keys [][]byte, checkResult func(*primakv.Txn, error) bool) {
	f.Helper()
	var expected []byte
	for timeout := time.Microsecond; timeout < time.Second; timeout += timeout/2 + 1 {
		txn := f.beginWrite(keys, timeout.String(), longTTL)
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		err := txn.Commit(ctx)
		cancel()
		if checkResult(txn, err) {
			expected = []byte(timeout.String())
		}
		f.expectValues(keys, expected)
		f.waitUntilUnlocked()
	}
	require.NotNil(f, expected)
}

func TestCancelledCommitIsAtomicAndLeavesNoLock(t *testing.T) {
	f := newFixture(t)
	f.commitWithRisingTimeouts(f.makeKeys(10), func(txn *primakv.Txn, err error) bool {
		if unknown, ok := errors.AsType[*primakv.OutcomeUnknownError](err); ok {
			require.Equal(t, txn.ID(), unknown.ID)
			err = txn.Commit(f.ctx)
			require.NoError(t, err)
		}
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		return err == nil
	})
}

func TestRepeatedCommitOnOneShardReturnsTheOutcome(t *testing.T) {
	f := newFixture(t)
	f.commitWithRisingTimeouts(f.makeKeys(1), func(txn *primakv.Txn, _ error) bool {
		err := txn.Commit(f.ctx)
		if err != nil {
			require.ErrorIs(t, err, primakv.ErrTxnAborted)
		}
		return err == nil
	})
}
