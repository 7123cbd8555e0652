// Package proof authenticates the timestamps, prewrites and decisions that clients pass from one node to another.
//
// All nodes share a secret key, which is kept only in memory. A proof saves a request: a node that cannot
// verify one asks the oracle, the primary or the participants instead, so losing or replacing the key affects no result.
package proof

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
)

const (
	// KeySize is in bytes.
	KeySize = 16
	// TimestampProofSize is that of a timestamp and its authentication code.
	TimestampProofSize = 16
)

// Signer creates and verifies the proofs of one node. It is safe for concurrent use. The zero value has no key.
type Signer struct {
	key atomic.Pointer[[KeySize]byte]
	// reachedTS is the highest timestamp that the oracle is known to have reached.
	reachedTS atomic.Uint64
}

// GetOrCreateKey returns the key for the metadata leader to distribute.
func (s *Signer) GetOrCreateKey() []byte {
	if s.key.Load() == nil {
		key := new([KeySize]byte)
		rand.Read(key[:])
		s.key.CompareAndSwap(nil, key)
	}
	return s.key.Load()[:]
}

// SetKey copies the metadata leader's key. It ignores one of another size.
func (s *Signer) SetKey(key []byte) {
	if len(key) == KeySize {
		copied := [KeySize]byte(key)
		s.key.Store(&copied)
	}
}

// computeCode returns 0 only without a key. All inputs have one length, so none extends another.
func (s *Signer) computeCode(kind byte, fields [4]uint64) uint64 {
	key := s.key.Load()
	if key == nil {
		return 0
	}
	input := append(append(make([]byte, 0, KeySize+1+8*len(fields)), key[:]...), kind)
	for _, field := range fields {
		input = binary.BigEndian.AppendUint64(input, field)
	}
	sum := sha256.Sum256(input)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// The kinds of proof.
const (
	timestampKind = iota
	decisionKind
	prewriteKind
)

// AppendTimestampProof appends a proof that the next timestamp that the oracle issues exceeds ts.
// Without a key, it appends nothing. See wire.Response.TimestampProof.
func (s *Signer) AppendTimestampProof(buffer []byte, ts keyspace.Timestamp) []byte {
	code := s.computeCode(timestampKind, [4]uint64{ts})
	if code == 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, ts), code)
}

// GetTimestamp returns the timestamp in timestampProof without verifying it, or 0 if the proof is absent or malformed.
func GetTimestamp(timestampProof []byte) keyspace.Timestamp {
	if len(timestampProof) != TimestampProofSize {
		return 0
	}
	return binary.BigEndian.Uint64(timestampProof)
}

// RecordTimestamp notes that the next timestamp that the oracle issues exceeds ts.
func (s *Signer) RecordTimestamp(ts keyspace.Timestamp) {
	for current := s.reachedTS.Load(); ts > current && !s.reachedTS.CompareAndSwap(current, ts); {
		current = s.reachedTS.Load()
	}
}

// VerifyTimestamp reports whether ts is known to be below the next timestamp that the oracle issues, from
// timestampProof, which may be nil, or from an earlier call.
func (s *Signer) VerifyTimestamp(ts keyspace.Timestamp, timestampProof []byte) bool {
	if ts -= ts % keyspace.TimestampStep; ts <= s.reachedTS.Load() {
		return true
	}
	provenTS := GetTimestamp(timestampProof)
	if provenTS < ts {
		return false
	}
	code := binary.BigEndian.Uint64(timestampProof[8:])
	if code == 0 || code != s.computeCode(timestampKind, [4]uint64{provenTS}) {
		return false
	}
	s.RecordTimestamp(provenTS)
	return true
}

// Decision is the outcome in a primary record.
type Decision struct {
	StartTS     keyspace.Timestamp
	PrimaryHash uint64
	CommitTS    keyspace.Timestamp // 0 for an abort.
	// participantsHash is 0 for an abort, which holds on any shard.
	participantsHash uint64
}

// NewDecision returns the decision of a transaction with participants. commitTS is 0 for an abort.
func NewDecision(startTS keyspace.Timestamp, primaryHash uint64, commitTS keyspace.Timestamp, participants []keyspace.GroupID) Decision {
	decision := Decision{StartTS: startTS, PrimaryHash: primaryHash, CommitTS: commitTS}
	if commitTS != 0 {
		encoded := make([]byte, 0, 64)
		for _, shard := range participants {
			encoded = binary.BigEndian.AppendUint32(encoded, shard)
		}
		decision.participantsHash = xxh3.Hash(encoded)
	}
	return decision
}

// SignDecision returns the value of wire.TxnStatus.DecisionProof.
func (s *Signer) SignDecision(decision Decision) uint64 {
	return s.computeCode(decisionKind, [4]uint64{decision.StartTS, decision.PrimaryHash, decision.CommitTS, decision.participantsHash})
}

// VerifyDecision reports whether decisionProof is the result of SignDecision under the current key.
func (s *Signer) VerifyDecision(decision Decision, decisionProof uint64) bool {
	return decisionProof != 0 && decisionProof == s.SignDecision(decision)
}
