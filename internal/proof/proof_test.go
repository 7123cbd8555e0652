package proof

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSignerPair() (leader, follower *Signer) {
	leader, follower = new(Signer), new(Signer)
	follower.SetKey(leader.GetOrCreateKey())
	return leader, follower
}

func TestTimestampProofCoversOnlyItsTimestamp(t *testing.T) {
	leader, follower := newSignerPair()
	foreign, _ := newSignerPair()
	valid := leader.AppendTimestampProof(nil, 512)
	altered := append(binary.BigEndian.AppendUint64(nil, 1024), valid[8:]...)
	for _, invalid := range [][]byte{nil, valid[:15], altered, foreign.AppendTimestampProof(nil, 512), append(valid[:8:8], make([]byte, 8)...)} {
		require.False(t, follower.VerifyTimestamp(512, invalid))
		require.False(t, new(Signer).VerifyTimestamp(512, invalid))
	}
	require.False(t, follower.VerifyTimestamp(768, valid))
	require.True(t, follower.VerifyTimestamp(767, valid))
	require.True(t, follower.VerifyTimestamp(512, nil))
	require.False(t, follower.VerifyTimestamp(768, nil))
}

func TestDecisionProofCoversOnlyItsDecision(t *testing.T) {
	leader, follower := newSignerPair()
	decision := Decision{StartTS: 256, PrimaryHash: 1, CommitTS: 257}
	valid := leader.SignDecision(decision)
	require.True(t, follower.VerifyDecision(decision, valid))
	for _, other := range []Decision{{0, 1, 257, 0}, {256, 2, 257, 0}, {256, 1, 0, 0}, {256, 1, 257, 1}} {
		require.False(t, follower.VerifyDecision(other, valid))
	}
	require.False(t, new(Signer).VerifyDecision(decision, new(Signer).SignDecision(decision)))
}
