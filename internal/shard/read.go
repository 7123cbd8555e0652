package shard

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/primakv/primakv/internal/heaplimit"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/wire"
)

// maxResponseSize is the number of key and value bytes after which a response ends.
const maxResponseSize = 1 << 20

func (l *leader) handleRead(r request, read *wire.ReadRequest) {
	if read.RegisteredToken != nil || read.ListsRegisteredTokens {
		l.handleRegistryRead(r, read)
		return
	}
	ts := l.chooseReadTS(read.Ts, read.SinceTs)
	if read.Priority != 0 {
		read = l.fixEarlyReadTS(&r, ts)
	}
	if ts == 0 || read.Ts == 0 && slices.ContainsFunc(read.Keys, l.hasUndecidedWrite) {
		// Without a fixed timestamp, a waiting read could starve.
		r.Reply(new(wire.Response))
		return
	}
	if !l.tryStartRead(r, ts, ts) || l.startPreload(r, read.Keys, ts) {
		return
	}
	if l.intents.coversKeys(ts, read.Keys...) {
		l.waitForIntents(r)
		return
	}
	if !r.isPreloaded && l.mustDeferRead(read) { // It may have waited since CanServe, together with hundreds of others.
		l.holdRequest(r, 0)
		return
	}
	if blocker := l.readKeys(read.Keys, ts, r.isPreloaded); blocker != nil && read.HolderStartTs != 0 {
		l.waitOrConflict(r, read.HolderStartTs, blocker)
	} else if blocker != nil {
		l.waitForLock(r, blocker)
	} else if values := l.responses.read.Values; len(values) == 0 && len(read.Keys) > 0 {
		l.resumeAfterPause(r, mvcc.Pause{Preload: l.store.PlanPreload(read.Keys, ts)}, l.dispatch)
	} else if !l.throttleRequest(&r, getReadCost(values)) {
		l.counters.Reads += uint64(len(values))
		validity := l.startValidity(read.SinceTs, ts)
		for _, key := range read.Keys[:len(values)] {
			l.includeKey(validity, key)
		}
		var lockDigest uint64
		if read.WatchedRange != nil {
			lockDigest = l.hashLockHolders(read.WatchedRange, ts)
		}
		r.Reply(l.responses.buildRead(validity, lockDigest))
	}
	l.responses.clearValues()
}

func (l *leader) hasUndecidedWrite(key []byte) bool {
	return l.hasUndecidedLock(key) || l.intents.coversKeys(math.MaxUint64, key)
}

func (l *leader) hasUndecidedLock(key []byte) bool {
	for held := l.locks.GetLocks(key); held != nil; held = held.Next() {
		if held.Txn.Release() == nil {
			return true
		}
	}
	return false
}

// readKeys adds the values of one response to l.responses, or returns a lock as readKey does. A preload may have
// omitted the older versions of a key, and the values then end before that key.
func (l *leader) readKeys(keys [][]byte, ts keyspace.Timestamp, isPreloaded bool) *lock {
	size := 0
	for valueCount := 0; valueCount < len(keys) && size < maxResponseSize; valueCount++ {
		if isPreloaded && l.store.NeedsHistoryPreload(keys[valueCount], ts) {
			break
		}
		value := l.responses.addValue()
		if blocker := l.readKey(keys[valueCount], ts, value); blocker != nil {
			return blocker
		}
		size += len(value.Value)
	}
	heaplimit.RecordAllocation(size)
	return nil
}

// readKey sets value to that of key at ts, which includes the mutations of released locks, or
// returns an undecided lock that the read must wait for. value owns its bytes.
func (l *leader) readKey(key []byte, ts keyspace.Timestamp, value *wire.Value) *lock {
	version := l.store.Get(key, ts)
	value.Value, value.Found, value.Changed = append(value.Value[:0], version.Value...), version.Found, version.Changed
	for held := l.locks.GetLocks(key); held != nil; held = held.Next() {
		switch {
		case !held.Txn.MayCommitBy(ts):
			value.Changed = value.Changed || held.Txn.Release().GetState() == wire.TxnState_COMMITTED
		case held.Txn.Release() == nil:
			return held
		default:
			l.overlayLock(value, held)
		}
	}
	value.Queued = l.queue.HasKey(key)
	return nil
}

func (l *leader) overlayLock(value *wire.Value, held *lock) {
	mutation := held.Mutation
	if mutation.Operation == wire.Operation_ADD && value.Found {
		binary.LittleEndian.PutUint64(value.Value, binary.LittleEndian.Uint64(value.Value)+binary.LittleEndian.Uint64(mutation.Value))
		return
	}
	value.Value, value.Found = append(value.Value[:0], l.locks.GetMutationValue(held.Txn, mutation)...), mutation.Operation != wire.Operation_DELETE
}

// hashLockHolders returns wire.ReadResponse.LockDigest for keyRange and ts.
func (l *leader) hashLockHolders(keyRange *wire.KeyRange, ts keyspace.Timestamp) uint64 {
	holders, _ := l.locks.FindHolders(string(keyRange.GetStart()), string(keyRange.GetEnd()))
	return holders.GetDigest(ts)
}
