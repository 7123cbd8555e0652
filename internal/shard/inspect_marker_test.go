package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestMarkerOfAnotherPrimaryDoesNotRefuseAnInspection(t *testing.T) {
	h := newHarness(t)
	require.Nil(t, h.callLeader(&wire.Request{Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: 10, Primary: []byte(localTag)}}}).Error)
	response := h.callLeader(&wire.Request{Body: &wire.Request_InspectLock{InspectLock: &wire.InspectLockRequest{StartTs: 10, Primary: []byte(remoteTag)}}})
	require.Nil(t, response.Error)
	require.Equal(t, wire.TxnState_ABORTED, response.GetStatus().State)
}
