package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// Two of the three voters have no entry of the generation, so it has committed nothing.
func TestLossOfTheSourceAtTheStartOfAGenerationLosesNothing(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.writeValue("old")
	c.scheduler.Advance(time.Second)
	c.dropsRaftMessage = func(*wire.RaftMessage) bool { return true }
	c.scheduler.Advance(10 * time.Second)
	run := c.startRecovery(c.confirmAllNodes(generation.Config{}))
	c.waitUntil(networkDelay, func() bool {
		return min(c.getNode(1).ClusterMap().Generation, c.getNode(2).ClusterMap().Generation, c.getNode(3).ClusterMap().Generation) > 0
	})
	run.Cancel(errRunCancelled)
	source := int(c.getNode(1).ClusterMap().PendingRecovery.SourceNodeIds[1])
	c.stopNode(source)
	c.dropsRaftMessage = nil

	_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), source))
	if refusal := new(generation.DataLossError); !errors.As(err, &refusal) {
		require.NoError(t, err)
	}
	knownbug.Expect(t, err)

	c.recoverWithLoss(source)
	require.Equal(t, "old", c.readValue())
}
