package shard

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// commitEvidence is what the other secondaries of a transaction know of its commit.
type commitEvidence struct {
	commitTS       keyspace.Timestamp // 0 unless one has a committed record.
	mayBeCommitted bool               // One has such a record, or may have dropped it.
	failure        *wire.Error        // Nil if all have answered.
	wrongPrimary   *wire.Error        // Set if the record of one names another primary.
}

// searchCommit asks participants, except this shard and the primary's, for their records of id. Unless isComplete,
// it also asks the participants that a record lists, or all shards if none of participants has a record.
func (l *leader) searchCommit(id txnstate.ID, participants []keyspace.GroupID, isComplete bool, done func(commitEvidence)) {
	var evidence commitEvidence
	var listedShards, belowHorizonShards []keyspace.GroupID
	isAsked := map[keyspace.GroupID]bool{l.config.Group: true, keyspace.LocateKey(id.Primary, l.config.ShardCount): true}
	askShards := func(shards []keyspace.GroupID, nextStep func()) {
		pendingCount := 1
		finishShard := func() {
			if pendingCount--; pendingCount == 0 {
				// A shard that a record's participants omit has had no record to drop.
				evidence.mayBeCommitted = evidence.commitTS != 0 || slices.ContainsFunc(belowHorizonShards, func(shard keyspace.GroupID) bool {
					return isComplete || len(listedShards) == 0 || slices.Contains(listedShards, shard)
				})
				nextStep()
			}
		}
		for _, shard := range shards {
			if isAsked[shard] {
				continue
			}
			isAsked[shard] = true
			pendingCount++
			l.inspectLock(shard, &wire.InspectLockRequest{StartTs: id.StartTS, Primary: id.Primary, IsCommitSearch: true}, func(response *wire.Response) {
				if evidence.addResponse(id, shard, response); listedShards == nil {
					listedShards = slices.Clone(response.GetStatus().GetParticipants())
				}
				if response.GetStatus().GetIsBelowHorizon() {
					belowHorizonShards = append(belowHorizonShards, shard)
				}
				finishShard()
			})
		}
		finishShard()
	}
	askShards(participants, func() {
		if isComplete || evidence.failure != nil || evidence.mayBeCommitted {
			done(evidence)
			return
		}
		shards := listedShards
		if len(shards) == 0 {
			for index := range l.config.ShardCount {
				shards = append(shards, keyspace.GroupID(index+1))
			}
		}
		askShards(shards, func() { done(evidence) })
	})
}

func (e *commitEvidence) addResponse(id txnstate.ID, shard keyspace.GroupID, response *wire.Response) {
	switch status := response.GetStatus(); {
	case response.Error.GetCode() == wire.ErrorCode_WRONG_PRIMARY:
		e.wrongPrimary = response.Error
	case response.Error != nil:
		e.failure = cmp.Or(e.failure, rpc.Errorf(wire.ErrorCode_UNAVAILABLE,
			"a recovery may have lost the outcome of txn %v, and shard %d does not report its record: %s", id, shard, response.Error.Message))
	case status.GetState() == wire.TxnState_COMMITTED:
		e.commitTS = status.CommitTs
	}
}
