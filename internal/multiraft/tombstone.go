package multiraft

import (
	"encoding/binary"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
)

// A tombstone records that a node deleted a replica because it was removed. The node then never
// answers for that replica as if it had lost its disk, since a quorum tolerates only one loss.
// The log check of package recovery covers a tombstone that is lost with its disk.
//
// Its key in engine.NodeSpace is tombstonePrefix, the group and the replica ID. It has no value.
const tombstonePrefix = "\x00removed/1/"

// writeTombstone durably records the removal of the replica id. It may block.
func writeTombstone(storage engine.Engine, group keyspace.GroupID, id uint64) {
	batch := storage.Space(engine.NodeSpace).NewBatch()
	batch.Set(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(tombstonePrefix), group), id), nil)
	batch.Commit()
	storage.Flush()
}

// loadTombstones returns the highest removed replica ID of each group.
func loadTombstones(storage engine.Engine) map[keyspace.GroupID]uint64 {
	removedIDs := map[keyspace.GroupID]uint64{}
	iterator := storage.Space(engine.NodeSpace).NewIterator([]byte(tombstonePrefix), keyspace.PrefixEnd([]byte(tombstonePrefix)))
	defer iterator.Close()
	for ok := iterator.First(); ok; ok = iterator.Next() {
		suffix := iterator.Key()[len(tombstonePrefix):]
		removedIDs[binary.BigEndian.Uint32(suffix)] = binary.BigEndian.Uint64(suffix[4:])
	}
	return removedIDs
}

// destroyRemovedReplica destroys r, which is known to be removed from its group.
func (w *worker) destroyRemovedReplica(r *replica) {
	w.removedIDs[r.group] = r.id
	w.destroyReplica(r)
}

// dropReplicaSpace deletes the data of the closed replica r, after its tombstone if it needs one.
func (w *worker) dropReplicaSpace(r *replica) {
	if r.id > w.removedIDs[r.group] {
		w.dropSpace(r.store.space)
		return
	}
	w.loop.Go(func() { writeTombstone(w.config.Engine, r.group, r.id) }, func() { w.dropSpace(r.store.space) })
}
