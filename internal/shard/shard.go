// Package shard is the state machine of one shard replica: transaction records, locks and versions,
// and on the leader the read lease, lock waits, resolution and the wait queue.
//
// Replicated state changes only in Apply, from the entry and replicated state alone. Everything in
// the leader type is advisory or tied to one term, and is discarded when the term ends. A request
// that must wait is parked and later dispatched again from the start, so no handler has a
// continuation. The package performs no I/O of its own and runs on one event loop, except
// for a follower's ApplyInBackground.
package shard

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/decode"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/readregistry"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// Config holds the dependencies of a Shard.
type Config struct {
	Group      keyspace.GroupID
	ShardCount int
	Loop       eventloop.Loop
	Space      engine.Space
	Replica    multiraft.Replica
	Disks      multiraft.DiskObserver // Nil if no disk limits the shard.
	Caller     rpc.Caller             // Reaches the oracle and the primaries of expired locks.
	Budget     *mvcc.Budget
	Budgets    *Budgets              // Shared by the shards of a node. Nil selects DefaultMemoryLimit for this shard alone.
	Throttle   *loadcontrol.Throttle // Shared by the shards of a node. Nil selects one for this shard alone.
	Signer     *proof.Signer         // Shared by the shards of a node.
	Logger     *slog.Logger
	Versions   clusterversion.Range // Those of the binary. Zero selects clusterversion.Supported.
}

// Shard implements multiraft.StateMachine.
type Shard struct {
	config Config

	// Replicated state.
	store       *mvcc.Store
	locks       lockTable
	leaseEnd    keyspace.Timestamp // The highest end of any term's read lease.
	watermarks  *wire.Watermarks
	lateAborts  lateAborts
	appliedSeal *wire.SealState // Immutable.
	// clusterVersion is wire.ShardState.ClusterVersion.
	clusterVersion  atomic.Uint32
	maxRegisteredTS keyspace.Timestamp

	// backgroundMutex orders ApplyInBackground and the methods that the node may call at any time.
	backgroundMutex sync.Mutex
	appliedAt       time.Duration // The loop's time for the entry that is being applied.

	skipped             skippedCommands
	registeredReads     *readregistry.Registry
	residentValues      residentValues
	lockValuesCount     int // The prepared transactions that have lockValues.
	admissions          admissionTable
	unreportedLockBytes map[lockbudget.Share]int // The change in small locks since reportSmallLocks.
	txnCountByShare     map[lockbudget.Share]int // Of the prepared transactions.

	leader        *leader // nil unless the replica leads.
	counters      Counters
	prefetcher    prefetcher
	commandBuffer decode.CommandBuffer
	writeLatency  latencyHistogram
}

var (
	_ multiraft.BackgroundApplier = (*Shard)(nil)
	_ multiraft.ValueLoader       = (*Shard)(nil)
)

// Open loads the last checkpoint in config.Space.
func Open(config Config) *Shard {
	config.Throttle = cmp.Or(config.Throttle, loadcontrol.NewThrottle(config.Loop))
	config.Budgets = cmp.Or(config.Budgets, NewBudgets(DefaultMemoryLimit))
	config.Versions = cmp.Or(config.Versions, clusterversion.Supported)
	store, encodedState := mvcc.Open(config.Space, config.Budget)
	state := new(wire.ShardState)
	if err := wire.DecodeKnown(state, encodedState); err != nil {
		panic(fmt.Errorf("shard %d: decode checkpoint: %w", config.Group, err))
	}
	s := &Shard{config: config, store: store, appliedAt: config.Loop.Now(), leaseEnd: state.LeaseEnd, watermarks: new(wire.Watermarks)}
	s.applyClusterVersion(state.ClusterVersion)
	s.maxRegisteredTS, s.registeredReads = state.MaxRegisteredTs, readregistry.New(config.Budgets.registeredReads, state.MaxRegisteredTs)
	s.admissions.pending = map[keyspace.Timestamp]*admission{}
	s.unreportedLockBytes, s.txnCountByShare = map[lockbudget.Share]int{}, map[lockbudget.Share]int{}
	for _, prewrite := range state.Prepared {
		s.storePrepared(prewrite, txnstate.NewPreparedRecord(prewrite))
	}
	s.applyIdleTimes(state.IdleTimes)
	s.lateAborts, s.appliedSeal = state.LateAborts, cmp.Or(state.Seal, new(wire.SealState))
	for _, stored := range state.StoredValues {
		s.restoreStoredValues(stored)
	}
	s.applyWatermarks(state.Watermarks)
	s.reportSmallLocks()
	return s
}

// NeedsCheckpoint implements multiraft.StateMachine.
func (s *Shard) NeedsCheckpoint() bool {
	return s.store.NeedsCheckpoint() || s.hasExcessLockValues() || s.hasContendedLockValues()
}

// IsFull implements multiraft.StateMachine.
func (s *Shard) IsFull() bool {
	return !s.HasSkipped() && (s.store.IsFull() || s.hasExcessLockValues())
}

// BeginCheckpoint implements multiraft.StateMachine.
func (s *Shard) BeginCheckpoint() (write func(engine.Batch), end func()) {
	state := &wire.ShardState{LeaseEnd: s.leaseEnd, Watermarks: s.watermarks, LateAborts: s.lateAborts, Seal: s.appliedSeal, IdleTimes: s.listIdleTimes()}
	state.ClusterVersion, state.MaxRegisteredTs = s.clusterVersion.Load(), s.maxRegisteredTS
	s.checkpointLocks(state)
	encodedState, err := state.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("shard %d: encode checkpoint: %w", s.config.Group, err))
	}
	write, endStore := s.store.BeginCheckpoint(encodedState)
	return write, func() {
		endStore()
		s.evictLockValues()
	}
}

// Close implements multiraft.StateMachine.
func (s *Shard) Close() {
	for _, txn := range s.locks.txns {
		s.refundLocks(txn)
	}
	s.reportSmallLocks()
	s.registeredReads.Close()
	s.store.Close()
}

// holdsKey reports whether key belongs to this shard.
func (s *Shard) holdsKey(key []byte) bool {
	return keyspace.LocateKey(key, s.config.ShardCount) == s.config.Group
}
