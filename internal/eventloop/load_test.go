package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadCountsALongBatchAndTheCallbackBehindIt(t *testing.T) {
	const batchDuration = 5 * time.Millisecond
	runner, done := StartRunner(), make(chan struct{})
	runner.Post(func() {
		runner.Post(func() { close(done) })
		time.Sleep(batchDuration)
	})
	<-done
	runner.Stop()
	load := runner.GetLoad()
	require.EqualValues(t, 2, load.BatchCount)
	require.GreaterOrEqual(t, load.BusyTime, batchDuration)
	require.GreaterOrEqual(t, load.QueueDelay, batchDuration)
}
