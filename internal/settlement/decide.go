package settlement

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// evidence is what the shards know of one transaction.
type evidence struct {
	*wire.AuditedTxn
	records []*wire.AuditedRecord // Parallel to Participants. Nil for an absent shard.
}

// listShards returns the participants whose records have one of states.
func (e *evidence) listShards(states ...wire.RecordState) (shards []keyspace.GroupID) {
	for index, record := range e.records {
		if slices.Contains(states, record.GetState()) {
			shards = append(shards, e.Participants[index])
		}
	}
	return shards
}

// primaryShard describes the shard of a transaction's primary record.
type primaryShard struct {
	staysClosed bool
	// mayLackRecord means that it may have lost entries that prepared or decided the transaction. Its own decision may then
	// be one that a deposed leader has logged, and that only the recovery has committed.
	mayLackRecord bool
}

// verdict is the result of decideTxn. The zero value leaves the transaction to its primary's shard.
type verdict struct {
	commitTS keyspace.Timestamp // 0 for an abort.
	// isOutcomeUnknown means that the locks are removed, although a participant may have committed.
	isOutcomeUnknown bool
	// isCommitRefuted means that only the primary has committed, and that a secondary has the abort that it has lost.
	isCommitRefuted bool
	// isCommitUnconfirmed means that the records which could show such an abort are collected.
	isCommitUnconfirmed bool
	undecidedShards     []keyspace.GroupID // They must store the decision.
	lostShards          []keyspace.GroupID // They lack writes that the other participants have, or may have.
	staleShards         []keyspace.GroupID // They have provably lost a committed entry.
}

// decideTxn commits txn if any participant has committed it, because that participant had the primary's decision. A secondary
// learns only a decision that a quorum has logged, so its abort prevails over the commit of a primary that may lack entries.
// It aborts txn otherwise, unless a shard that stays closed may hold that decision.
//
// Invariant: applying the verdict on some of its undecidedShards does not change its commitTS.
func decideTxn(txn *evidence, primary primaryShard) verdict {
	var result verdict
	primaryState := wire.RecordState_RECORD_UNAVAILABLE
	for index, record := range txn.records {
		if result.commitTS = max(result.commitTS, record.GetCommitTs()); txn.Participants[index] == txn.PrimaryShard {
			primaryState = record.GetState()
		}
	}
	mayBeFalseCommit := primary.mayLackRecord && primaryState == wire.RecordState_RECORD_COMMITTED && len(txn.listShards(wire.RecordState_RECORD_COMMITTED)) == 1
	switch {
	case mayBeFalseCommit && len(txn.listShards(wire.RecordState_RECORD_ABORTED)) > 0:
		return verdict{
			isCommitRefuted: true, undecidedShards: txn.listShards(wire.RecordState_RECORD_PREPARED), staleShards: []keyspace.GroupID{txn.PrimaryShard},
			lostShards: slices.DeleteFunc(slices.Clone(txn.Participants), func(shard keyspace.GroupID) bool { return shard == txn.PrimaryShard }),
		}
	case result.commitTS != 0:
		result.isCommitUnconfirmed = mayBeFalseCommit && len(txn.listShards(wire.RecordState_RECORD_COLLECTED)) > 0
		// Every participant had logged its prewrite, and the primary its commit.
		result.undecidedShards = txn.listShards(wire.RecordState_RECORD_PREPARED, wire.RecordState_RECORD_MISSING)
		result.lostShards = txn.listShards(wire.RecordState_RECORD_MISSING, wire.RecordState_RECORD_ABORTED)
		if result.staleShards = result.lostShards; primaryState == wire.RecordState_RECORD_PREPARED {
			result.staleShards = append(slices.Clip(result.lostShards), txn.PrimaryShard)
		}
	case primary.staysClosed, primaryState == wire.RecordState_RECORD_UNAVAILABLE:
	case primaryState == wire.RecordState_RECORD_ABORTED:
		result.undecidedShards = txn.listShards(wire.RecordState_RECORD_PREPARED)
	default:
		if result.undecidedShards = txn.listShards(wire.RecordState_RECORD_PREPARED); primaryState == wire.RecordState_RECORD_MISSING {
			result.undecidedShards = append(result.undecidedShards, txn.PrimaryShard)
		}
		// The horizon passes no lock, so a collected record means that the lock was decided in a lost entry.
		result.isOutcomeUnknown = primary.mayLackRecord || primaryState == wire.RecordState_RECORD_COLLECTED
		if result.isOutcomeUnknown && len(txn.listShards(wire.RecordState_RECORD_COLLECTED, wire.RecordState_RECORD_UNAVAILABLE)) > 0 {
			result.lostShards = txn.listShards(wire.RecordState_RECORD_PREPARED, wire.RecordState_RECORD_MISSING, wire.RecordState_RECORD_ABORTED)
		}
	}
	return result
}
