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
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/shard/readregistry"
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
	locks       *lockTable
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

	skipped         skippedCommands
	registeredReads *readregistry.Registry
	admissions      admissionTable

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
	s.locks = locktable.Open[leaderTxnState](state, store, config.Budgets.locks, config.ShardCount, s.appliedAt)
	s.lateAborts, s.appliedSeal = state.LateAborts, cmp.Or(state.Seal, new(wire.SealState))
	s.applyWatermarks(state.Watermarks)
	return s
}

// NeedsCheckpoint implements multiraft.StateMachine.
func (s *Shard) NeedsCheckpoint() bool {
	return s.store.NeedsCheckpoint() || s.locks.HasExcessValues() || s.locks.HasContendedValues(s.config.Loop.Now())
}

// IsFull implements multiraft.StateMachine.
func (s *Shard) IsFull() bool {
	return !s.HasSkipped() && (s.store.IsFull() || s.locks.HasExcessValues())
}

// BeginCheckpoint implements multiraft.StateMachine.
func (s *Shard) BeginCheckpoint() (write func(engine.Batch), end func()) {
	state := &wire.ShardState{LeaseEnd: s.leaseEnd, Watermarks: s.watermarks, LateAborts: s.lateAborts, Seal: s.appliedSeal}
	state.ClusterVersion, state.MaxRegisteredTs = s.clusterVersion.Load(), s.maxRegisteredTS
	s.locks.BeginCheckpoint(state)
	encodedState, err := state.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("shard %d: encode checkpoint: %w", s.config.Group, err))
	}
	write, endStore := s.store.BeginCheckpoint(encodedState)
	return write, func() {
		endStore()
		s.locks.EndCheckpoint()
	}
}

// Close implements multiraft.StateMachine.
func (s *Shard) Close() {
	s.locks.Close()
	s.registeredReads.Close()
	s.store.Close()
}

// holdsKey reports whether key belongs to this shard.
func (s *Shard) holdsKey(key []byte) bool {
	return keyspace.LocateKey(key, s.config.ShardCount) == s.config.Group
}
