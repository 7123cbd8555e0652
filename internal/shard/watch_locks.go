package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// hashLockHolders returns wire.ReadResponse.LockDigest for keyRange and ts. The result does not depend on the order
// of the transactions, or on the leader except for the outcomes that it knows.
func (l *leader) hashLockHolders(keyRange *wire.KeyRange, ts keyspace.Timestamp) (digest uint64) {
	var encoded [8]byte
	for _, txn := range l.locks.txns {
		if txn.release == nil && txn.prewrite.StartTs < ts && hasMutationInRange(txn.prewrite.Mutations, keyRange.GetStart(), keyRange.GetEnd()) {
			binary.LittleEndian.PutUint64(encoded[:], txn.prewrite.StartTs)
			digest ^= xxh3.Hash(encoded[:])
		}
	}
	return digest
}
