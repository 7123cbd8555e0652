package jobqueue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
