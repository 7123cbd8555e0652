package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// The map of a split reaches node 2 between its answer to the freeze and the start.
func TestFrozenNodeAdoptsNoGroupThatThePlanLacks(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.writeValue("value")
	c.stopNode(3)
	late := c.getNode(2).ClusterMap().CloneVT()
	late.Version, late.Groups = late.Version+1, append(late.Groups, late.Groups[1])
	late.Splits = &wire.ClusterSplits{PendingParent: 1, IsBootstrapping: true}
	c.client = router.New(router.Config{Loop: c.scheduler, Sender: filteringEndpoint{endpoint{cluster: c}}, Seeds: c.listAddresses()})
	isDelivered := false
	c.dropsRequest = func(request *wire.Request) bool {
		if request.GetAdmin().GetRecovery().GetStart() != nil {
			c.getNode(2).updateClusterMap(late)
			isDelivered = true
		}
		return false
	}
	_, err := c.finishRecovery(c.startRecovery(generation.Config{}, 3))
	require.NoError(t, err)
	require.True(t, isDelivered)
	require.Equal(t, "value", c.readValue())
}
