package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/wire"
)

func TestRestoreRefusesTransactionsThatBeganEarlier(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	// One key takes the one-phase commit, and many keys take two phases.
	var txns []*client.Txn
	for _, keyCount := range []int{1, 100, 1, 100} {
		txn, err := application.Begin(t.Context(), coordinator.Options{})
		require.NoError(t, err)
		for index := range keyCount {
			require.NoError(t, txn.Add(fmt.Append(nil, "key", index), 1))
		}
		txns = append(txns, txn)
	}
	entries := newEntries("8 bytes.")
	var commitErrs []error
	require.NoError(t, openEntries(t, entries).Restore(t.Context(), restorer, newOptions(func() {
		commitErrs = append(commitErrs, txns[0].Commit(t.Context()), txns[1].Commit(t.Context()))
	})))
	for _, err := range append(commitErrs, txns[2].Commit(t.Context()), txns[3].Commit(t.Context())) {
		require.ErrorIs(t, err, coordinator.ErrUnavailable)
		require.NotErrorIs(t, err, coordinator.ErrOutcomeUnknown)
	}
	require.Equal(t, entries, backUpEntries(t, restorer, newOptions(func() {})))
}

// stepContext calls onStep whenever a context is derived from it, which each step of a restore does.
type stepContext struct {
	context.Context
	stepCount atomic.Int64
	onStep    func(step int64)
}

func (c *stepContext) Deadline() (time.Time, bool) {
	c.onStep(c.stepCount.Add(1))
	return c.Context.Deadline()
}

// restoreWithHook calls hook before the given step, and reports whether the restore had that step.
func restoreWithHook(ctx context.Context, file *File, cluster *client.Client, step int64, hook func()) (hasStep bool, err error) {
	hooked := &stepContext{Context: ctx, onStep: func(current int64) {
		if current == step {
			hook()
		}
	}}
	err = file.Restore(hooked, cluster, newOptions(func() {}))
	return hooked.stepCount.Load() >= step, err
}

// tryPut makes one attempt, and reports whether it has committed.
func tryPut(t *testing.T, cluster *client.Client, key, value string) bool {
	txn, err := cluster.Begin(t.Context(), coordinator.Options{})
	if err == nil {
		err = errors.Join(txn.Put([]byte(key), []byte(value)), txn.Commit(t.Context()))
	}
	if err != nil {
		require.True(t, coordinator.IsRetryable(err), err)
	}
	return err == nil
}

func deleteKey(t *testing.T, cluster *client.Client, key string) {
	require.NoError(t, cluster.Run(t.Context(), coordinator.Options{}, func(txn *client.Txn) error { return txn.Delete([]byte(key)) }))
}

func TestInterruptedRestoreKeepsAcknowledgedWrites(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	file, options := openEntries(t, map[string]string{"key": "restored"}), newOptions(func() {})
	for step, hasStep := int64(1), true; hasStep; step++ {
		ctx, cancel := context.WithCancel(t.Context())
		var err error
		hasStep, err = restoreWithHook(ctx, file, restorer, step, cancel)
		cancel()
		expected := "restored"
		if tryPut(t, application, "key", "application") {
			require.NotErrorIs(t, err, ErrIncomplete, "step %d", step)
			require.ErrorIs(t, file.Restore(t.Context(), restorer, options), ErrNotEmpty, "step %d", step)
			expected = "application"
		} else {
			require.NoError(t, file.Restore(t.Context(), restorer, options), "step %d", step)
		}
		require.Equal(t, map[string]string{"key": expected}, backUpEntries(t, restorer, options), "step %d", step)
		deleteKey(t, application, "key")
	}
}

func TestRestoreAndEarlierTransactionNeverBothSucceed(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	file := openEntries(t, map[string]string{"key": "restored"})
	for step, hasStep := int64(1), true; hasStep; step++ {
		txn, err := application.Begin(t.Context(), coordinator.Options{})
		require.NoError(t, err)
		require.NoError(t, txn.Put([]byte("key"), []byte("application")))
		isCommitted := false
		hasStep, err = restoreWithHook(t.Context(), file, restorer, step, func() { isCommitted = txn.Commit(t.Context()) == nil })
		expected := "restored"
		if isCommitted {
			require.ErrorIs(t, err, ErrNotEmpty, "step %d", step)
			expected = "application"
		} else {
			require.NoError(t, err, "step %d", step)
		}
		require.Equal(t, map[string]string{"key": expected}, backUpEntries(t, restorer, newOptions(func() {})), "step %d", step)
		deleteKey(t, application, "key")
	}
}

func TestNoKeyIsReserved(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	const key = "\xff\xffprimakv/restore-in-progress"
	entries, options := map[string]string{key: "x"}, newOptions(func() {})
	require.NoError(t, writeEntries(t.Context(), application, entries))
	require.ErrorIs(t, openEntries(t, entries).Restore(t.Context(), restorer, options), ErrNotEmpty)
	require.True(t, tryPut(t, application, key, "x"), "the refused restore has no effect")
	require.Equal(t, entries, backUpEntries(t, restorer, options))
	deleteKey(t, application, key)
	require.NoError(t, openEntries(t, entries).Restore(t.Context(), restorer, options))
	require.Equal(t, entries, backUpEntries(t, restorer, options))
}

// storeRestoreState makes state the successor of the current one.
func storeRestoreState(t *testing.T, cluster *client.Client, state *wire.RestoreState) {
	current, err := cluster.GetRestoreState(t.Context())
	require.NoError(t, err)
	state.Version = current.Version + 1
	current, err = cluster.SetRestoreState(t.Context(), state)
	require.NoError(t, err)
	require.True(t, proto.Equal(state, current), current)
}

func TestRerunSucceedsUntilSuccessIsReported(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	file, options := openEntries(t, newEntries("restored")), newOptions(func() {})
	var reports []bool
	reportErr := errors.New("the process ends before it reports")
	options.OnRestored = func(isAlreadyRestored bool) error {
		reports = append(reports, isAlreadyRestored)
		return reportErr
	}
	require.ErrorIs(t, file.Restore(t.Context(), restorer, options), reportErr)
	reportErr = nil
	require.NoError(t, writeEntries(t.Context(), application, newEntries("application")))

	require.ErrorIs(t, openEntries(t, newEntries("other")).Restore(t.Context(), restorer, options), ErrNotEmpty)
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, []bool{false, true}, reports)
	require.ErrorIs(t, file.Restore(t.Context(), restorer, options), ErrNotEmpty)
	require.Equal(t, newEntries("application"), backUpEntries(t, restorer, options))
}

func TestDelayedRestoreStateChangesNothing(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	require.NoError(t, openEntries(t, newEntries("restored")).Restore(t.Context(), restorer, newOptions(func() {})))
	current, err := restorer.SetRestoreState(t.Context(), &wire.RestoreState{Version: 1, IsIncomplete: true, Phase: wire.RestorePhase_RESTORE_CHECKING})
	require.NoError(t, err)
	require.False(t, current.IsIncomplete)
	require.NoError(t, writeEntries(t.Context(), application, newEntries("application")))
}

func TestUnfinishedRestoreWithMarkerKeyIsMigrated(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	file, options := openEntries(t, newEntries("restored")), newOptions(func() {})

	// An application wrote the key, and a refused restore took it for a marker.
	require.NoError(t, writeEntries(t.Context(), application, map[string]string{string(markerKey): "x"}))
	storeRestoreState(t, restorer, &wire.RestoreState{IsIncomplete: true})
	require.ErrorIs(t, file.Restore(t.Context(), restorer, options), ErrNotEmpty)

	marker := fmt.Sprintf("v1 checksum=%016x run=EARLIER", file.Checksum)
	require.NoError(t, writeEntries(t.Context(), application, map[string]string{string(markerKey): marker, "key0": "restored"}))
	storeRestoreState(t, restorer, &wire.RestoreState{IsIncomplete: true})
	require.ErrorIs(t, openEntries(t, newEntries("other")).Restore(t.Context(), restorer, options), ErrNotEmpty)
	require.False(t, tryPut(t, application, "key0", "application"))
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, newEntries("restored"), backUpEntries(t, restorer, options))
}

// A forced election of the metadata group can return the state to any earlier one.
func TestRerunAfterLossOfTheFinalStateKeepsApplicationWrites(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	file := openEntries(t, map[string]string{"changed": "restored", "deleted": "restored"})
	var loading *wire.RestoreState
	var loadingErr error
	require.NoError(t, file.Restore(t.Context(), restorer, newOptions(func() { loading, loadingErr = restorer.GetRestoreState(t.Context()) })))
	require.NoError(t, loadingErr)
	require.Equal(t, wire.RestorePhase_RESTORE_LOADING, loading.Phase)
	expected := map[string]string{"changed": "application"}
	require.NoError(t, writeEntries(t.Context(), application, expected))
	deleteKey(t, application, "deleted")

	final, err := restorer.GetRestoreState(t.Context())
	require.NoError(t, err)
	loading.Version = final.Version + 1
	_, err = restorer.SetRestoreState(t.Context(), loading)
	require.NoError(t, err)

	options, reportsEarlierRun := newOptions(func() {}), false
	options.OnRestored = func(isAlreadyRestored bool) error {
		reportsEarlierRun = isAlreadyRestored
		return nil
	}
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, expected, backUpEntries(t, restorer, options))
	require.True(t, reportsEarlierRun)
	require.True(t, tryPut(t, application, "changed", "again"))
}

func TestRerunKeepsTheDeletionOfEveryKey(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	entries := map[string]string{"key": "restored"}
	file, options := openEntries(t, entries), newOptions(func() {})
	var reports []bool
	reportErr := errors.New("the process ends before it reports")
	options.OnRestored = func(isAlreadyRestored bool) error {
		reports = append(reports, isAlreadyRestored)
		return reportErr
	}
	require.ErrorIs(t, file.Restore(t.Context(), restorer, options), reportErr)
	reportErr = nil
	deleteKey(t, application, "key")
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Empty(t, backUpEntries(t, restorer, options))

	// The rerun has reported the success, so the next run is a new restore.
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, entries, backUpEntries(t, restorer, options))
	require.Equal(t, []bool{false, true, false}, reports)
}
