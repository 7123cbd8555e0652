package jobqueue

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/testcluster"
)

// opaqueTxn is a Txn that hides the Go client.
type opaqueTxn struct{ Txn }

func (opaqueTxn) Unwrap() *primakv.Txn { return nil }

// claimAndRollBack returns nil or ErrEmpty, the result of one Claim in the Txn that wrap returns.
func (f releaseFixture) claimAndRollBack(wrap func(*primakv.Txn) Txn) error {
	txn, err := f.direct.Begin(f.Context())
	require.NoError(f, err)
	_, _, err = f.queue.Claim(f.Context(), wrap(txn), testTenant, 0, time.Now())
	require.NoError(f, txn.Rollback(f.Context()))
	if !errors.Is(err, ErrEmpty) {
		require.NoError(f, err)
	}
	return err
}

// A closed client, like a dead one, releases no reservation of an open transaction. See journal/reservation-confirmation.md.
func TestReservationOfADeadClientCausesNoErrEmpty(t *testing.T) {
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	openClient := func() *primakv.Client {
		client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: cluster.Endpoints()})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, client.Close()) })
		return client
	}
	f, worker := enqueueSingleAttemptJobs(t, openClient(), 1), openClient()
	claimJob := func() error { return f.claimAndRollBack(func(txn *primakv.Txn) Txn { return txn }) }
	txn, err := worker.Begin(t.Context())
	require.NoError(t, err)
	_, _, err = f.queue.Claim(t.Context(), txn, testTenant, 0, time.Now())
	require.NoError(t, err)
	_ = claimJob() // This waits for the confirmation of the reservation.
	require.NoError(t, worker.Close())

	knownbug.ExpectRace(t, claimJob()) // On a busy machine, the reservation can expire first.
	require.Eventually(t, func() bool { return claimJob() == nil }, time.Minute, 10*time.Millisecond)
}

// See journal/reservation-confirmation.md.
func TestReservationWithoutAnOwnerCausesNoErrEmptyInAnotherTxn(t *testing.T) {
	f := enqueueSingleAttemptJobs(t, primakvtest.StartCluster(t), 1)
	f.reserveWithoutOwner(Ready)
	knownbug.ExpectRace(t, f.claimAndRollBack(func(txn *primakv.Txn) Txn { return opaqueTxn{txn} })) // As above.
}
