package waitqueue

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

const (
	// The time before a pause is random, because a fixed one could always miss a loop with a fixed delay. Its minimum leaves
	// time for RecordRetry, and its mean leaves the queue five sixths of a key's time.
	minPauseDelay = rpc.QueuePauseDuration
	maxPauseDelay = 9 * rpc.QueuePauseDuration
	// conflictRetention is how long a key has pauses after its latest conflict.
	conflictRetention = 10 * time.Second
	// maxPausedKeyCount bounds the keys of a PauseTable, and maxConflictCount the conflicts that it stores for each.
	maxPausedKeyCount = 4096
	maxConflictCount  = 16
)

// PauseTable schedules the pauses of keys. A retry loop that passes no priority takes its snapshot without waiting, so on
// a key that is always in use it would conflict forever. Such a key therefore pauses: only attempts without a
// priority or a retry of their own may then start to write it. The zero value is empty.
type PauseTable struct {
	byKeyHash   map[uint64]*pauseSchedule
	expiresAt   time.Duration // Invariant: no schedule expires later.
	nextPurgeAt time.Duration
}

type pauseSchedule struct {
	// conflicts are the start timestamps of failed attempts whose retries have not joined the queue. A single one
	// causes no pause, since it shows no loop.
	conflicts []keyspace.Timestamp
	// lowestHash is the lowest hash of the start timestamps of the conflicts since the last pause.
	lowestHash         uint64
	random             rand.PCG
	pauseAt, expiresAt time.Duration
}

func (s *pauseSchedule) schedulePause(after time.Duration) {
	s.pauseAt = after + minPauseDelay + time.Duration(s.random.Uint64()%uint64(maxPauseDelay-minPauseDelay))
}

// IsEmpty reports whether no key has a schedule at now.
func (t *PauseTable) IsEmpty(now time.Duration) bool { return t.expiresAt <= now }

// findSchedule returns nil, or a schedule whose pause has not ended.
func (t *PauseTable) findSchedule(key []byte, now time.Duration) *pauseSchedule {
	if t.IsEmpty(now) {
		return nil
	}
	schedule := t.byKeyHash[xxh3.Hash(key)]
	if schedule == nil || schedule.expiresAt <= now {
		return nil
	}
	for schedule.pauseAt+rpc.QueuePauseDuration <= now {
		schedule.lowestHash = math.MaxUint64
		schedule.schedulePause(schedule.pauseAt + rpc.QueuePauseDuration)
	}
	return schedule
}

// RecordConflict records that the attempt startTS, which needed key, has failed.
//
// The keys of one attempt must pause together, on any shards. Each times its next pause from the conflict with the
// lowestHash, which is nearly always the same one for all of them. That needs neither a message nor a common clock.
func (t *PauseTable) RecordConflict(key []byte, startTS keyspace.Timestamp, now time.Duration) {
	if t.IsEmpty(now) {
		t.byKeyHash = map[uint64]*pauseSchedule{}
	} else if now >= t.nextPurgeAt {
		t.nextPurgeAt = now + rpc.QueuePauseDuration
		isFull := len(t.byKeyHash) > maxPausedKeyCount/2
		maps.DeleteFunc(t.byKeyHash, func(_ uint64, s *pauseSchedule) bool { return s.expiresAt <= now || isFull && len(s.conflicts) == 1 })
	}
	schedule := t.findSchedule(key, now)
	if schedule == nil {
		if len(t.byKeyHash) >= maxPausedKeyCount {
			return
		}
		schedule = &pauseSchedule{lowestHash: math.MaxUint64, pauseAt: now + maxPauseDelay}
		t.byKeyHash[xxh3.Hash(key)] = schedule
	}
	random := *rand.NewPCG(startTS, startTS)
	if hash := random.Uint64(); hash < schedule.lowestHash && now < schedule.pauseAt {
		schedule.lowestHash, schedule.random = hash, random
		schedule.schedulePause(now)
	}
	if len(schedule.conflicts) < maxConflictCount && !slices.Contains(schedule.conflicts, startTS) {
		schedule.conflicts = append(schedule.conflicts, startTS)
	}
	schedule.expiresAt, t.expiresAt = now+conflictRetention, now+conflictRetention
}

// RecordRetry undoes the RecordConflict of the attempt whose retry has joined the queue of key with priority.
// It reports whether that has ended a pause.
func (t *PauseTable) RecordRetry(key []byte, priority keyspace.Timestamp, now time.Duration) bool {
	wasPaused := t.IsPaused(key, now)
	if schedule := t.findSchedule(key, now); schedule != nil {
		schedule.conflicts = slices.DeleteFunc(schedule.conflicts, func(startTS keyspace.Timestamp) bool { return startTS == priority })
		if len(schedule.conflicts) == 0 {
			delete(t.byKeyHash, xxh3.Hash(key))
		}
	}
	return wasPaused && !t.IsPaused(key, now)
}

// RecordCommit makes the current pause of key, if any, the last one unless another conflict follows. An attempt without
// a priority has written key.
func (t *PauseTable) RecordCommit(key []byte, now time.Duration) {
	if t.IsPaused(key, now) {
		schedule := t.findSchedule(key, now)
		schedule.expiresAt = min(schedule.expiresAt, schedule.pauseAt+rpc.QueuePauseDuration)
	}
}

// IsPaused reports whether key has a pause at now.
func (t *PauseTable) IsPaused(key []byte, now time.Duration) bool {
	schedule := t.findSchedule(key, now)
	return schedule != nil && len(schedule.conflicts) > 1 && schedule.pauseAt <= now
}
