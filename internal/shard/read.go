package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// maxResponseSize is the number of key and value bytes after which a response ends.
const maxResponseSize = 1 << 20

func (l *leader) handleRead(r request, read *wire.ReadRequest) {
	if !l.admitRead(r, read.Ts, read.Ts) {
		return
	}
	if l.intents.coversKeys(read.Ts, read.Keys...) {
		l.waitForIntents(r)
		return
	}
	response := &wire.ReadResponse{Values: make([]*wire.Value, 0, len(read.Keys))}
	size := 0
	for _, key := range read.Keys {
		value, blocker := l.readKey(key, read.Ts)
		if blocker != nil {
			l.waitForLock(r, blocker)
			return
		}
		response.Values = append(response.Values, value)
		if size += len(value.Value); size >= maxResponseSize {
			break
		}
	}
	l.counters.Reads += uint64(len(response.Values))
	r.Reply(&wire.Response{Body: &wire.Response_Read{Read: response}})
}

// readKey returns the value of key at ts, which includes the mutations of released locks, or an
// undecided lock that the read must wait for.
func (l *leader) readKey(key []byte, ts keyspace.Timestamp) (*wire.Value, *lock) {
	version := l.store.Get(key, ts)
	value := &wire.Value{Value: bytes.Clone(version.Value), Found: version.Found, Changed: version.Changed}
	for held := l.locks.getLocks(key); held != nil; held = held.next {
		switch {
		case !held.txn.mayCommitBy(ts):
			value.Changed = value.Changed || held.txn.release.GetState() == wire.TxnState_COMMITTED
		case held.txn.release == nil:
			return nil, held
		default:
			overlayMutation(value, held.mutation)
		}
	}
	_, value.Queued = l.turns.Get(aliasKey(key))
	return value, nil
}

func overlayMutation(value *wire.Value, mutation *wire.Mutation) {
	if mutation.Operation == wire.Operation_ADD && value.Found {
		sum := binary.LittleEndian.Uint64(value.Value) + binary.LittleEndian.Uint64(mutation.Value)
		value.Value = binary.LittleEndian.AppendUint64(nil, sum)
		return
	}
	value.Value, value.Found = mutation.Value, mutation.Operation != wire.Operation_DELETE
}
