package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// addSilentNodes returns the addresses of count new nodes that answer nothing.
func (c *fakeCluster) addSilentNodes(count int) (addresses []string) {
	for index := range count {
		addresses = append(addresses, fmt.Sprint("silent", index))
		c.nodes[addresses[index]] = &fakeNode{isUnresponsive: true}
	}
	return addresses
}

func TestFirstMapIsFoundBehindSilentSeeds(t *testing.T) {
	for _, silentCount := range []int{6, 383} {
		c := newClusterWithoutMap(1)
		c.router = router.New(router.Config{Loop: c, Sender: c, Seeds: append(c.addSilentNodes(silentCount), "a"), IsClient: true})
		var checkedAt time.Duration
		c.router.WaitForClusterMap(5*time.Second, func(clusterMap *wire.ClusterMap, failure *wire.Error) {
			require.Nil(t, failure, "%d silent seeds", silentCount)
			c.router.CheckSeeds(clusterMap, func(err error) {
				require.NoError(t, err)
				checkedAt = c.Now()
			})
		})
		c.Advance(7 * time.Second)
		require.NotZero(t, checkedAt, "%d silent seeds", silentCount)
	}
}

// newClientWithStaleMap returns a client whose map places both groups on the first 3 of 100 silent nodes. It also lists a.
func newClientWithStaleMap(seed uint64) *fakeCluster {
	c := newClusterWithoutMap(seed)
	stale := newClusterMap(1, 1, 2, 3)
	stale.Nodes = nil
	for index, address := range append(c.addSilentNodes(100), "a") {
		stale.Nodes = append(stale.Nodes, &wire.Node{Id: uint32(index + 1), Address: address})
	}
	c.clusterMap.Version = 2
	c.router = router.New(router.Config{Loop: c, Sender: c, Seeds: []string{"silent0"}, IsClient: true})
	c.router.SetClusterMap(stale)
	return c
}

func TestSurvivingNodeIsFoundWithinRequestTimeout(t *testing.T) {
	for seed := range uint64(20) {
		c := newClientWithStaleMap(seed)
		read := c.call(newRead(), longTimeout)
		c.Advance(7 * time.Second)
		requireSuccess(t, read)
	}
}

func TestMapRequestsSlowDownDuringOutage(t *testing.T) {
	c := newClientWithStaleMap(1)
	c.nodes["a"].isUnresponsive = true
	c.call(newRead(), longTimeout)
	c.Advance(10 * time.Second)
	c.sent = nil
	c.Advance(10 * time.Second)
	require.InDelta(t, 25, c.countSent(isMapRequest), 15)
}
