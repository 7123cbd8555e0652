package proof

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/primakv/primakv/internal/keyspace"
)

// PrewriteProofSize is that of an encoded Prewrite.
const PrewriteProofSize = 16

// Prewrite proves that a shard has locked the keys of a transaction, and has served no read at or above
// MinCommitTS before that. See wire.CommitRequest.PrewriteProofs.
//
// Code depends on a secret that the primary's leader derives from the nodes' key. The shard stores that secret with
// the locks, so its later leaders can verify the proof even after the key is lost.
type Prewrite struct {
	MinCommitTS keyspace.Timestamp
	Code        uint64
}

// DerivePrewriteSecret returns the secret of one transaction on shard, or 0 without a key.
func (s *Signer) DerivePrewriteSecret(startTS keyspace.Timestamp, primaryHash uint64, shard keyspace.GroupID) uint64 {
	return s.computeCode(prewriteKind, [4]uint64{startTS, primaryHash, uint64(shard)})
}

// SignPrewrite returns the proof of minCommitTS under secret.
func SignPrewrite(secret uint64, minCommitTS keyspace.Timestamp) Prewrite {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), secret), minCommitTS))
	return Prewrite{MinCommitTS: minCommitTS, Code: binary.BigEndian.Uint64(sum[:]) | 1}
}

// Verify reports whether p is a result of SignPrewrite under secret, which must not be 0.
func (p Prewrite) Verify(secret uint64) bool {
	return secret != 0 && p == SignPrewrite(secret, p.MinCommitTS)
}

// AppendTo appends the encoding of p to proofs.
func (p Prewrite) AppendTo(proofs []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(proofs, p.MinCommitTS), p.Code)
}

// PutAt replaces the proof at index in proofs, which must have one there.
func (p Prewrite) PutAt(proofs []byte, index int) { p.AppendTo(proofs[:index*PrewriteProofSize]) }

// GetPrewrite returns the proof at index in proofs without verifying it, or the zero value if there is none.
func GetPrewrite(proofs []byte, index int) Prewrite {
	if len(proofs) < (index+1)*PrewriteProofSize {
		return Prewrite{}
	}
	encoded := proofs[index*PrewriteProofSize:]
	return Prewrite{MinCommitTS: binary.BigEndian.Uint64(encoded), Code: binary.BigEndian.Uint64(encoded[8:])}
}
