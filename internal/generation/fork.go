package generation

import (
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// A leader that is restored with its memory appends new entries under terms and indexes that it has
// used before. Such a fork can be the longest log of its group. If a recovery continued from it, its
// unacknowledged entries would replace acknowledged ones. Terms and indexes do not show that, so
// this file compares the checksums of the last entries. A log without checksums contradicts no other.

// findContradiction returns the first index for which both logs have an entry of the same term with
// different content, or 0.
func findContradiction(log, other *wire.ReplicaLog) uint64 {
	own, others := log.LastChecksums, other.LastChecksums
	if own.GetTerm() != others.GetTerm() {
		return 0
	}
	for offset, checksum := range own.GetValues() {
		index := own.FirstIndex + uint64(offset)
		otherOffset := index - others.GetFirstIndex()
		if otherOffset < uint64(len(others.GetValues())) && others.Values[otherOffset] != checksum {
			return index
		}
	}
	return 0
}

// isFork reports whether replica is the author of an uncommitted entry that another of replicas
// contradicts. That one has received its entry before the restore, and has all entries before it.
func isFork(replica Replica, replicas []Replica) bool {
	return replica.IsAuthor && slices.ContainsFunc(replicas, func(other Replica) bool {
		index := findContradiction(replica.ReplicaLog, other.ReplicaLog)
		return !other.IsAuthor && index > replica.Committed.Index
	})
}

// isContradicted reports whether one of replicas has other content for an entry of replica.
func isContradicted(replica Replica, replicas []Replica) bool {
	return slices.ContainsFunc(replicas, func(other Replica) bool {
		return findContradiction(replica.ReplicaLog, other.ReplicaLog) != 0
	})
}

// lacksCommitOf reports whether source lacks an entry that replica knows to be committed.
func lacksCommitOf(source, replica *wire.ReplicaLog) bool {
	index := findContradiction(source, replica)
	return lacksEntry(source, replica.Committed) || index != 0 && index <= replica.Committed.Index
}
