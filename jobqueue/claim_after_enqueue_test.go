package jobqueue_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func TestClaimFindsTheJobThatAnotherClientHasJustEnqueued(t *testing.T) {
	clients := openTwoClients(t)
	producer, worker := fixture{T: t, client: clients[0]}.openQueue(jobqueue.Config{}), fixture{T: t, client: clients[1]}.openQueue(jobqueue.Config{})
	for index := range 300 {
		expected := producer.enqueue(jobqueue.Job{})
		claimed, _, err := worker.claim(0, epoch)
		require.NoError(t, err, "job %d", index)
		require.Equal(t, expected.ID, claimed.ID)
	}
}

func TestClaimFindsTheJobThatAnotherClientHasJustRolledBack(t *testing.T) {
	clients := openTwoClients(t)
	first, second := fixture{T: t, client: clients[0]}.openQueue(jobqueue.Config{}), fixture{T: t, client: clients[1]}.openQueue(jobqueue.Config{})
	first.enqueue(jobqueue.Job{})
	for index := range 1000 {
		worker := []fixture{first, second}[index%2]
		require.ErrorIs(t, worker.update(func(txn *primakv.Txn) error {
			if _, _, err := worker.queue.Claim(t.Context(), txn, tenant, 0, epoch); err != nil {
				return err
			}
			if index%4 < 2 {
				require.NoError(t, txn.Rollback(t.Context()))
			}
			return errors.ErrUnsupported
		}), errors.ErrUnsupported, "claim %d", index)
	}
}
