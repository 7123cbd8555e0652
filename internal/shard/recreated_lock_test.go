package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/wire"
)

// A forced election discards a lock, a read passes its key, and a repeated prewrite creates the lock again.
func TestProofOfALostLockDoesNotLowerTheBoundOfItsReplacement(t *testing.T) {
	const readTS keyspace.Timestamp = 2 * leaseSpan
	h, primary := newHarness(t), []byte(remoteTag)
	sendPrewrite := func() proof.Prewrite {
		status := h.callLeader(newPrewriteRequest(10, primary)).GetStatus()
		require.Equal(t, wire.TxnState_PREPARED, status.GetState())
		return proof.Prewrite{MinCommitTS: status.MinCommitTs, Code: status.PrewriteCode}
	}
	inspectBound := func(claimed proof.Prewrite) keyspace.Timestamp {
		inspect := &wire.InspectLockRequest{StartTs: 10, Primary: primary, PrewriteProof: claimed.AppendTo(nil)}
		return h.callLeader(&wire.Request{Body: &wire.Request_InspectLock{InspectLock: inspect}}).GetStatus().GetMinCommitTs()
	}
	lostProof, key := sendPrewrite(), h.signer.GetOrCreateKey()

	h = newHarness(t)
	h.signer.SetKey(key)
	h.runScriptLine("change-leader term=16777217")
	h.runScriptLine(fmt.Sprint("oracle-replies ts=", readTS))
	for len(h.oracleCalls) > 0 {
		h.runScriptLine(fmt.Sprint("oracle-replies ts=", 2*readTS))
	}
	h.runScriptLine("shard-replies") // The metadata group acknowledges the recovery fence.
	read := &wire.ReadRequest{Ts: readTS, Keys: [][]byte{newPrewriteRequest(10, primary).GetPrewrite().Mutations[0].Key}}
	require.False(t, h.callLeader(&wire.Request{Body: &wire.Request_Read{Read: read}}).GetRead().Values[0].Found)
	currentProof := sendPrewrite()
	require.Greater(t, inspectBound(lostProof), readTS, "leader that created the lock")

	h.runScriptLine("change-leader term=16777218")
	require.Greater(t, inspectBound(lostProof), readTS, "leader that inherited the lock")
	require.Equal(t, currentProof.MinCommitTS, inspectBound(currentProof))
}
