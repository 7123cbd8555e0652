package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInitIsRepeatableWithoutItsFirstNode(t *testing.T) {
	for _, wasActivated := range []bool{false, true} {
		c := startNodes(t, 4, Config{})
		c.prepareNodes("first", 1, 3, 1)
		if wasActivated {
			c.getNode(1).isCutOff = true
			require.Nil(t, c.activateNode(1, "first"))
		}
		c.stopNode(1)
		c.scheduler.Advance(10 * time.Minute)
		for number := 2; number <= 4; number++ {
			require.Nil(t, c.callNode(number, newPreparation("second", 2, 3, 4)).Error)
		}
		require.Nil(t, c.activateNode(2, "second"))
		for number := 2; number <= 4; number++ {
			c.waitUntilMember(number, "second")
		}
		c.getTimestamp()
	}
}

// Nodes 1 and 3 may have acknowledged writes.
func TestPreparationStaysIfItsClusterMayHaveServed(t *testing.T) {
	for _, isSecondMemberDown := range []bool{false, true} {
		c := startNodes(t, 4, Config{})
		c.prepareNodes("first", 1, 3, 1)
		c.getNode(2).isCutOff = true
		require.Nil(t, c.activateNode(1, "first"))
		require.Nil(t, c.activateNode(3, "first"))
		c.scheduler.Advance(time.Minute)
		c.stopNode(1)
		c.stopNode(4)
		c.getNode(3).isStopped, c.getNode(2).isCutOff = isSecondMemberDown, false
		require.NotNil(t, c.callNode(2, newPreparation("second", 2, 4, 5)).Error)
		require.Equal(t, "first", c.getNode(2).identity.record.ClusterMap.ClusterId)
	}
}
