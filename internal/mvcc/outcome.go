package mvcc

import (
	"bytes"
	"encoding/binary"
)

// Outcome is the record of a decided transaction on one shard.
type Outcome struct {
	StartTS, CommitTS    Timestamp
	Committed, IsPrimary bool
	PrimaryHash, Digest  uint64
	Participants         []uint32
	AbortReason          []byte // Opaque. Nil if there is none.
}

// PutOutcome copies outcome into the store. The caller puts each StartTS at most once.
func (s *Store) PutOutcome(outcome Outcome) {
	if outcome.IsPrimary {
		s.primaryOutcomes.put(&outcome)
	} else {
		s.secondaryOutcomes.put(&outcome)
	}
	s.reclaimCredit += reclaimRate * typicalOutcomeSize
	s.reclaimMemory()
}

// GetOutcome returns the outcome of startTS, which belongs to the caller. It does not read the
// engine for a recent startTS.
func (s *Store) GetOutcome(startTS Timestamp) (Outcome, bool) {
	record := s.secondaryOutcomes.find(startTS)
	isPrimary := record == nil
	if isPrimary {
		if record = s.primaryOutcomes.find(startTS); record == nil {
			return Outcome{}, false
		}
	}
	outcome := decodeOutcome(record, startTS)
	outcome.IsPrimary = isPrimary
	return outcome, true
}

// DropOutcomes removes the secondary outcomes with a StartTS below secondaryBelow and the primary
// ones below primaryBelow, including any that are put later. It ignores a decrease of either bound.
func (s *Store) DropOutcomes(secondaryBelow, primaryBelow Timestamp) {
	s.secondaryOutcomes.dropBelow(secondaryBelow)
	s.primaryOutcomes.dropBelow(primaryBelow)
	s.EvictOutcomes(secondaryBelow)
}

// EvictOutcomes frees the memory of the stored outcomes with a StartTS below finishedBelow, for which only retries of
// finished transactions and recoveries ask.
func (s *Store) EvictOutcomes(finishedBelow Timestamp) {
	s.primaryOutcomes.evictStored(0, finishedBelow)
	s.secondaryOutcomes.evictStored(0, finishedBelow)
	s.reportUsage()
}

const (
	outcomeIsCommitted = 1 << iota
	outcomeHasCommitTS
	outcomeHasAbortReason
)

// appendOutcome encodes all fields but StartTS and IsPrimary.
func appendOutcome(buffer []byte, outcome *Outcome) []byte {
	hasCommitTS, hasAbortReason := outcome.CommitTS != 0, len(outcome.AbortReason) > 0
	buffer = append(buffer, encodeFlag(outcome.Committed, outcomeIsCommitted)|encodeFlag(hasCommitTS, outcomeHasCommitTS)|
		encodeFlag(hasAbortReason, outcomeHasAbortReason))
	if hasCommitTS {
		buffer = binary.AppendUvarint(buffer, outcome.CommitTS-outcome.StartTS)
	}
	if hasAbortReason {
		buffer = appendBytes(buffer, outcome.AbortReason)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, outcome.PrimaryHash)
	buffer = binary.LittleEndian.AppendUint64(buffer, outcome.Digest)
	for _, participant := range outcome.Participants {
		buffer = binary.AppendUvarint(buffer, uint64(participant))
	}
	return buffer
}

func decodeOutcome(input decoder, startTS Timestamp) Outcome {
	flags := input.readByte()
	outcome := Outcome{StartTS: startTS, Committed: flags&outcomeIsCommitted != 0}
	if flags&outcomeHasCommitTS != 0 {
		outcome.CommitTS = startTS + input.readUvarint()
	}
	if flags&outcomeHasAbortReason != 0 {
		outcome.AbortReason = bytes.Clone(input.readBytes())
	}
	outcome.PrimaryHash, outcome.Digest = input.readUint64(), input.readUint64()
	for len(input) > 0 {
		outcome.Participants = append(outcome.Participants, uint32(input.readUvarint()))
	}
	return outcome
}
