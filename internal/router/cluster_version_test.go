package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// newClientOfVersion5 returns a cluster whose router knows only a map of version 5.
func newClientOfVersion5() *fakeCluster {
	c := newClusterWithoutMap(1, "a")
	c.router = router.New(router.Config{Loop: c, Sender: c, Seeds: []string{"a"}, IsClient: true})
	c.clusterMap.ClusterVersion = clusterversion.Version5
	c.router.SetClusterMap(c.clusterMap)
	return c
}

func TestClientFetchesTheWholeMapOnlyUntilTheFinalization(t *testing.T) {
	c := newClientOfVersion5()
	countWholeMapRequests := func() int {
		c.sent = nil
		for range 30 {
			c.startReads(1)
			c.Advance(time.Second)
		}
		return c.countSent(func(request *wire.Request) bool {
			return isMapRequest(request) && request.GetGetClusterMap().KnownNodeCount == 0
		})
	}
	require.InDelta(t, 2, countWholeMapRequests(), 1)
	c.clusterMap = newClusterMap(2, 1, 2, 3)
	require.LessOrEqual(t, countWholeMapRequests(), 1)
	require.Equal(t, clusterversion.Latest, c.router.GetClusterVersion())
	require.Zero(t, countWholeMapRequests())
}

func TestRefreshesOfTheClusterVersionShareRequestsToTheMetadataLeader(t *testing.T) {
	c := newClientOfVersion5()
	c.elect("b")
	c.clusterMap = newClusterMap(2, 1, 2, 3)
	doneCount := 0
	for range 100 {
		c.router.RefreshClusterVersion(func(failure *wire.Error) {
			require.Nil(t, failure)
			require.Equal(t, clusterversion.Latest, c.router.GetClusterVersion())
			doneCount++
		})
	}
	c.Advance(time.Second)
	require.Equal(t, 100, doneCount)
	require.Equal(t, []string{"b", "b"}, c.listDestinations(isMapRequest))
}
