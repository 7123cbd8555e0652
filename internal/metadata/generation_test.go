package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// The registration is in the log, but no survivor had applied it when the recovery was planned.
func TestRegistrationThatOnlyTheLogHasKeepsItsNodeID(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	registerNode := func(address string) uint32 {
		response := h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_RegisterNode{RegisterNode: &wire.RegisterNodeRequest{Address: address}}}).response
		return placement.FindAddress(response.GetAdmin().GetClusterMap(), address).GetId()
	}
	planned := h.clusterMap.CloneVT()
	planned.Generation, planned.Version = 1, 1000
	require.EqualValues(t, 4, registerNode("earlier:1"))

	h.group.StopLeading()
	h.clusterMap, h.group.config.Caller = planned, &recoveredGroup{harness: h}
	h.group.StartLeading()
	h.scheduler.Advance(0)
	require.EqualValues(t, 5, registerNode("later:1"))
}
