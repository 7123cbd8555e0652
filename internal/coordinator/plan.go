package coordinator

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file builds the requests of a commit, on the caller's goroutine.

// participant is one shard's part of a commit. It embeds its messages to save allocations.
type participant struct {
	request  wire.Request
	body     wire.Request_Prewrite
	prewrite wire.PrewriteRequest // The storage of body.Prewrite, except in a Delegate.
	shard    keyspace.GroupID
	isSent   bool // The shard may hold locks.
}

// shardSlot holds a key's shard above its index, so sorted slots keep a shard's keys in order.
type shardSlot uint64

func newShardSlot(shard keyspace.GroupID, index int) shardSlot {
	return shardSlot(shard)<<32 | shardSlot(index)
}

func (s shardSlot) getShard() keyspace.GroupID { return keyspace.GroupID(s >> 32) }

func (s shardSlot) getIndex() uint32 { return uint32(s) }

type validation struct {
	shard keyspace.GroupID
	body  *wire.ValidateRequest
}

// planPrewrites returns the participants, which sendPrewrite completes, and their shards in ascending order.
func (t *Txn) planPrewrites(primaryShard keyspace.GroupID) ([]participant, []keyspace.GroupID) {
	slots := slices.Grow(make([]shardSlot, 0, 2*typicalKeyCount), t.keys.writeCount)
	byKey := slices.Grow(make([]keyUse, 0, 2*typicalKeyCount), t.keys.writeCount)
	shards := append(make([]keyspace.GroupID, 0, t.keys.writeCount+1), primaryShard)
	var digest uint64
	deleteCount, maxKeySize := 0, 0
	conditionCount := 0
	hasSnapshot := !t.NeedsSnapshot() && !t.options.HasOldStartTS
	t.keys.iterate(func(_ string, use keyUse) bool {
		if use.mutation != nil {
			// Without validation, only the prewrite checks a key that a scan or another coordinator has read.
			mayBeRead := use.isRead || t.options.SnapshotIsolation
			use.mutation.Blind = use.isOverwritten() && (!hasSnapshot || use.condition != nil && !mayBeRead)
			shard := t.coordinator.locateKey(use.mutation.Key)
			slots, shards = append(slots, newShardSlot(shard, len(byKey))), append(shards, shard)
			byKey, digest = append(byKey, use), extendDigest(digest, use)
			maxKeySize = max(maxKeySize, len(use.mutation.Key))
			if use.mutation.Operation == wire.Operation_DELETE {
				deleteCount++
			}
		}
		if use.condition != nil {
			conditionCount++
		}
		return true
	})
	slices.Sort(slots)
	slices.Sort(shards)
	shards = slices.Compact(shards)

	storage := t.keys.getStorage()
	participants := storage.participants.allocate(len(shards))
	byShard, conditions := storage.mutationLists.allocate(len(slots))[:0], storage.conditionLists.allocate(conditionCount)[:0]
	for index, shard := range shards {
		p, start := &participants[index], len(byShard)
		conditions = conditions[len(conditions):]
		for ; len(slots) > 0 && slots[0].getShard() == shard; slots = slots[1:] {
			use := byKey[slots[0].getIndex()]
			if use.condition != nil {
				use.condition.MutationIndex = uint32(len(byShard) - start)
				conditions = append(conditions, use.condition)
			}
			byShard = append(byShard, use.mutation)
		}
		p.shard, p.request.Group, p.request.Body, p.body.Prewrite = shard, shard, &p.body, &p.prewrite
		p.prewrite = wire.PrewriteRequest{
			Mutations: byShard[start:], Conditions: conditions, Digest: digest, Priority: t.queue.priority, RestoreLoad: t.options.RestoreLoad,
			GrowthAllowance: uint32(deleteCount) * diskspace.GetGrowthAllowance(maxKeySize),
			FailFast:        t.options.UsesRetry && t.options.Retry.Attempt == 0, // A later attempt waits, so that it cannot starve.
		}
		if shard == primaryShard {
			p.prewrite.ReadSetDigest = t.options.ReadSetDigest
		}
	}
	return participants, shards
}

// extendDigest chains the write of use to the digest of those with lower keys. All coordinators of
// a cluster must compute the same digests.
func extendDigest(digest uint64, use keyUse) uint64 {
	var fields [34]byte
	mutation := use.mutation
	binary.LittleEndian.PutUint64(fields[0:], digest)
	binary.LittleEndian.PutUint64(fields[8:], xxh3.Hash(mutation.Key))
	binary.LittleEndian.PutUint64(fields[16:], xxh3.Hash(mutation.Value))
	fields[24] = byte(mutation.Operation)
	if use.condition == nil {
		return xxh3.Hash(fields[:25])
	}
	binary.LittleEndian.PutUint64(fields[25:], xxh3.Hash(use.condition.Value))
	if use.condition.Found {
		fields[33] = 1
	}
	return xxh3.Hash(fields[:])
}

// planValidations returns the requests that check the read set, without their CommitTs. A key under
// the transaction's own exclusive lock was checked by the prewrite. An Add lock checks nothing. A
// transaction without writes is serializable at its StartTS, but the caller of Prepare, or of a resumed one,
// has asked for this check. readTS is that of an unconfirmed read, or 0.
func (t *Txn) planValidations(lastPhase Phase, readTS keyspace.Timestamp) []validation {
	if t.options.SnapshotIsolation || (t.keys.writeCount == 0 && !t.isResumed && lastPhase != afterValidation && readTS == 0) {
		return nil
	}
	plan := validationPlan{startTS: t.startTS.Load(), readTS: readTS}
	t.keys.iterate(func(key string, use keyUse) bool {
		if use.isRead && !use.isOverwritten() {
			body := plan.getRequest(t.coordinator.locateKey(aliasBytes(key)))
			body.Keys = append(body.Keys, aliasBytes(key))
		}
		return true
	})
	for _, scanned := range t.ranges {
		consumed := scanned.getConsumed()
		keyRange := &wire.KeyRange{Start: consumed.Start, End: consumed.End}
		for shard, last := t.coordinator.locateRange(consumed); shard <= last; shard++ {
			body := plan.getRequest(shard)
			body.Ranges = append(body.Ranges, keyRange)
		}
	}
	return plan.validations
}

type validationPlan struct {
	startTS, readTS keyspace.Timestamp
	validations     []validation // By shard. Only the first of a shard's requests can have room.
}

// getRequest returns a request for shard that has room for another key or range.
func (p *validationPlan) getRequest(shard keyspace.GroupID) *wire.ValidateRequest {
	index, exists := slices.BinarySearchFunc(p.validations, shard, func(v validation, shard keyspace.GroupID) int {
		return cmp.Compare(v.shard, shard)
	})
	if !exists || len(p.validations[index].body.Keys)+2*len(p.validations[index].body.Ranges) >= maxRequestKeyCount {
		p.validations = slices.Insert(p.validations, index, validation{shard, &wire.ValidateRequest{StartTs: p.startTS, ReadTs: p.readTS}})
	}
	return p.validations[index].body
}
