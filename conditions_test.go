package primakv_test

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
)

func TestConditionDistinguishesAbsentEmptyAndOtherValues(t *testing.T) {
	f := newFixture(t)
	values := [][]byte{nil, {}, []byte("a"), []byte("b")}
	for _, keyCount := range []int{1, 8} { // One phase and two.
		keys := f.makeKeys(keyCount)
		for storedIndex, stored := range values {
			for expectedIndex, expected := range values {
				f.write(keys, string(stored))
				if stored == nil {
					require.NoError(t, client.Update(f.ctx, func(txn *primakv.Txn) error { return txn.DeleteIf(keys[0], []byte{}) }))
				}
				err := client.Update(f.ctx, func(txn *primakv.Txn) error {
					return errors.Join(putAll(txn, keys[1:], "new"), txn.PutIf(keys[0], []byte("new"), expected))
				})
				if storedIndex == expectedIndex {
					require.NoError(t, err)
					f.expectValues(keys, []byte("new"))
					continue
				}
				require.ErrorIs(t, err, primakv.ErrConditionFailed)
				failure, _ := errors.AsType[*primakv.ConditionFailedError](err)
				require.Equal(t, keys[0], failure.Key)
				f.expectValues(keys[:1], stored)
				f.expectValues(keys[1:], append([]byte{}, stored...))
			}
		}
	}
}

func TestConditionSeesValueAboveSnapshotUnlessKeyWasRead(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	reader, stale, current := f.begin(), f.begin(), f.begin()
	_, err := reader.Get(f.ctx, keys[0])
	require.ErrorIs(t, err, primakv.ErrNotFound)
	f.write(keys, "a")

	require.NoError(t, reader.PutIf(keys[0], []byte("b"), []byte("a")))
	require.ErrorIs(t, reader.Commit(f.ctx), primakv.ErrConflict)
	require.NoError(t, stale.PutIf(keys[0], []byte("c"), nil))
	require.ErrorIs(t, stale.Commit(f.ctx), primakv.ErrConditionFailed)
	require.NoError(t, current.PutIf(keys[0], []byte("d"), []byte("a")))
	require.NoError(t, current.Commit(f.ctx))
	f.expectValues(keys, []byte("d"))
}

// TestValueErrorNeedsCurrentReads commits source and mirror between a read of source and a write that mirror then refuses.
func TestValueErrorNeedsCurrentReads(t *testing.T) {
	reads := map[string]func(f fixture, txn *primakv.Txn, source []byte) error{
		"Get": func(f fixture, txn *primakv.Txn, source []byte) error {
			_, err := txn.BatchGet(f.ctx, [][]byte{source})
			return err
		},
		"Get and Put": func(f fixture, txn *primakv.Txn, source []byte) error {
			_, err := txn.BatchGet(f.ctx, [][]byte{source})
			return errors.Join(err, txn.Put(source, nil))
		},
		"Scan": func(f fixture, txn *primakv.Txn, source []byte) error {
			f.scanKeys(txn, source, primakv.ScanOptions{})
			return nil
		},
	}
	writes := map[error]func(txn *primakv.Txn, mirror []byte) error{
		primakv.ErrConditionFailed: func(txn *primakv.Txn, mirror []byte) error { return txn.PutIf(mirror, nil, nil) },
		primakv.ErrNotInteger:      func(txn *primakv.Txn, mirror []byte) error { return txn.Add(mirror, 1) },
	}
	for name, read := range reads {
		for valueErr, write := range writes {
			t.Run(name+" and "+valueErr.Error(), func(t *testing.T) {
				for _, mirrorTag := range []string{"{a}", "{b}", "{c}"} { // The shard of source, and others.
					f := newFixture(t)
					source, mirror := f.makeKey("{a}source"), f.makeKey(mirrorTag+"mirror")
					outdated := f.begin(longTTL)
					require.NoError(t, errors.Join(read(f, outdated, source), write(outdated, mirror)))
					f.write([][]byte{source, mirror}, "text")
					require.ErrorIs(t, outdated.Commit(f.ctx), primakv.ErrConflict)

					require.ErrorIs(t, client.Update(f.ctx, func(txn *primakv.Txn) error {
						return errors.Join(read(f, txn, source), write(txn, mirror))
					}), valueErr)
					f.expectValues([][]byte{source, mirror}, []byte("text"))
				}
			})
		}
	}
}

func TestConditionsCombineWithOwnWrites(t *testing.T) {
	f := newFixture(t)
	key, counter, txn := f.makeKey("key"), f.makeKey("counter"), f.begin()
	require.NoError(t, txn.PutIf(key, []byte("a"), []byte("never stored")))
	require.ErrorIs(t, txn.PutIf(key, []byte("b"), nil), primakv.ErrConditionFailed)
	require.NoError(t, txn.DeleteIf(key, []byte("a")))
	require.ErrorIs(t, txn.DeleteIf(key, []byte{}), primakv.ErrConditionFailed)
	require.NoError(t, txn.Put(key, []byte("c")))
	require.ErrorIs(t, txn.DeleteIf(counter, make([]byte, primakv.MaxValueSize+1)), primakv.ErrTooLarge)
	require.NoError(t, txn.Add(counter, 1))
	require.ErrorIs(t, txn.DeleteIf(counter, nil), primakv.ErrInvalidArgument)

	require.ErrorIs(t, txn.Commit(f.ctx), primakv.ErrConditionFailed, "later writes keep the first condition")
	f.expectValues([][]byte{key, counter}, nil)
}

func TestOneOfConcurrentConditionalWritesSucceeds(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(4)
	f.write(keys, "0")
	for round := range 20 {
		var group errgroup.Group
		var successCount atomic.Int32
		for range 8 {
			group.Go(func() error {
				err := client.Update(f.ctx, func(txn *primakv.Txn) (err error) {
					for _, key := range keys {
						err = errors.Join(err, txn.PutIf(key, []byte(strconv.Itoa(round+1)), []byte(strconv.Itoa(round))))
					}
					return err
				})
				if err == nil {
					successCount.Add(1)
				} else if !errors.Is(err, primakv.ErrConditionFailed) {
					return err
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, 1, successCount.Load())
	}
}

func TestIDInUpdateNamesTheCommittedTransaction(t *testing.T) {
	f := newFixture(t)
	var id primakv.TxnID
	require.NoError(t, client.Update(f.ctx, func(txn *primakv.Txn) error {
		err := putAll(txn, f.makeKeys(8), "value")
		id = txn.ID()
		return err
	}))
	outcome, err := client.GetStatus(f.ctx, id)
	require.NoError(t, err)
	require.Equal(t, primakv.Committed, outcome.State)
}
