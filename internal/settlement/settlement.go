// Package settlement restores the agreement between shards after a recovery, in which the log of any shard may have
// lost its end. It seals the shards, audits their records, decides every transaction that has a lock, and reopens them.
//
// A sealed shard serves no transaction, and a reopened one refuses all that began earlier. No message from before the
// recovery can therefore contradict a decision, however long it is delayed, and no step needs a timeout.
//
// The package keeps no durable state, and runs on one event loop. After a crash at any point, a run with a
// higher generation reaches the same decisions. See journal/settlement.md.
package settlement

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// maxReportedTxnCount bounds wire.AuditReport.PartialTxns.
const maxReportedTxnCount = 1000

// Config holds the parameters of one run.
type Config struct {
	Loop       eventloop.Loop
	Caller     rpc.Caller // Needs the rights of a node or an administrator.
	ShardCount int
	Generation uint64 // Of the terms in which the shards have restarted.
	// OracleFloor exceeds every timestamp and read lease of earlier generations, and no timestamp of this one. A deposed
	// leader that still runs can therefore serve no transaction that a reopened shard accepts.
	OracleFloor keyspace.Timestamp
	// AbsentShards may be unable to log an entry. They get no request, and so stay closed until a later run.
	AbsentShards []keyspace.GroupID
	// LossyShards may have lost entries, whatever the audit finds.
	LossyShards []keyspace.GroupID
	// CommittedFloors is indexed by shard - 1. Each is a record floor from a committed prefix of the shard's log, so a transaction
	// that starts below it has the same outcome in every continuation: in lost entries, and in those that only the recovery has committed.
	CommittedFloors []keyspace.Timestamp
	// ClusterVersion selects the fields of the requests, because a leader refuses those that it does not know.
	ClusterVersion clusterversion.Version
}

// Settlement is one run. The caller invokes Seal, Audit and Settle in that order, each after the success of the
// previous one. A step waits for unreachable shards until Cancel. Its failure ends the run.
type Settlement struct {
	calls
	sealed    map[keyspace.GroupID]*wire.SealedShard
	isStale   map[keyspace.GroupID]bool // A loss of the shard is proven.
	hasDamage bool                      // A shard could not list all of its commits.
	horizon   keyspace.Timestamp        // The highest of any shard.
	// secondaryHorizon is the timestamp below which some shard has dropped its secondary records.
	secondaryHorizon keyspace.Timestamp
}

// New returns a run that has sent nothing yet.
func New(config Config) *Settlement {
	s := &Settlement{calls: calls{config: config}, sealed: map[keyspace.GroupID]*wire.SealedShard{}, isStale: map[keyspace.GroupID]bool{}}
	for index := range config.ShardCount {
		if shard := keyspace.GroupID(index + 1); !slices.Contains(config.AbsentShards, shard) {
			s.shards = append(s.shards, shard)
		}
	}
	return s
}

// Seal calls done once each shard has logged the generation.
func (s *Settlement) Seal(done func(*wire.Error)) {
	s.onFailure = done
	s.callShards(func(keyspace.GroupID) *wire.SettlementRequest {
		return &wire.SettlementRequest{Step: &wire.SettlementRequest_Seal{Seal: new(wire.SealRequest)}}
	}, func(shard keyspace.GroupID, response *wire.SettlementResponse) {
		s.sealed[shard], s.horizon = response.Sealed, max(s.horizon, response.Sealed.Horizon)
		s.secondaryHorizon = max(s.secondaryHorizon, *cmp.Or(response.Sealed.SecondaryHorizon, &response.Sealed.Horizon))
	}, func() { done(nil) })
}

// isBehindHorizon reports whether a replica of shard has once reported a higher record floor than its sealed log has.
// That proves a loss.
func (s *Settlement) isBehindHorizon(shard keyspace.GroupID) bool {
	return s.sealed[shard].GetRecordFloor() < s.horizon
}

// lacksRecords reports whether a commit may be known only to an absent shard or a damaged table.
func (s *Settlement) lacksRecords() bool { return s.hasDamage || len(s.config.AbsentShards) > 0 }

func (s *Settlement) isLossy(shard keyspace.GroupID) bool {
	return s.isStale[shard] || slices.Contains(s.config.LossyShards, shard)
}

// getCommittedFloor takes a sealed shard.
func (s *Settlement) getCommittedFloor(shard keyspace.GroupID) keyspace.Timestamp {
	return min(s.config.CommittedFloors[shard-1], s.sealed[shard].RecordFloor)
}

// AddLossyShards extends Config.LossyShards. It must precede Settle.
func (s *Settlement) AddLossyShards(shards []keyspace.GroupID) {
	s.config.LossyShards = slices.Concat(s.config.LossyShards, shards)
}

// Audit reports what reopening all shards would lose, and changes nothing. It passes every partly applied
// transaction that it can identify to visit, in ascending order of start timestamp. visit may be nil.
func (s *Settlement) Audit(visit func(*wire.PartialTxn), done func(*wire.AuditReport, *wire.Error)) {
	s.onFailure = func(failure *wire.Error) { done(nil, failure) }
	report := &wire.AuditReport{LostAfterTs: make([]keyspace.Timestamp, s.config.ShardCount), LastTs: s.config.OracleFloor}
	s.scanUnsettled(func(batch []*evidence, resume func()) {
		for _, txn := range batch {
			result := decideTxn(txn, s.describePrimary(txn, nil))
			report.IsIncomplete = report.IsIncomplete || result.isCommitUnconfirmed
			for _, shard := range s.omitInformedShards(txn, result.staleShards) {
				s.isStale[shard] = true
			}
			if len(result.lostShards) == 0 {
				continue
			}
			partial := &wire.PartialTxn{StartTs: txn.StartTs, CommitTs: result.commitTS, Participants: txn.Participants, LostShards: result.lostShards, IsAborted: result.isCommitRefuted}
			if report.PartialTxnCount++; report.PartialTxnCount <= maxReportedTxnCount {
				report.PartialTxns = append(report.PartialTxns, partial)
			}
			if visit != nil {
				visit(partial)
			}
		}
		resume()
	}, func() {
		for _, shard := range s.shards {
			report.IsIncomplete = report.IsIncomplete || s.sealed[shard].RecordFloor < s.secondaryHorizon || s.lacksRecords()
			s.isStale[shard] = s.isStale[shard] || s.sealed[shard].IsStale || s.isBehindHorizon(shard)
			if report.LostAfterTs[shard-1] = s.getCommittedFloor(shard); s.isStale[shard] {
				report.StaleShards = append(report.StaleShards, shard)
			}
		}
		done(report, nil)
	})
}

// omitInformedShards removes the shards that have aborted txn from staleShards, if one of those is lossy. That one may hold the
// primary record, whose abort the others have followed without losing an entry.
func (s *Settlement) omitInformedShards(txn *evidence, staleShards []keyspace.GroupID) []keyspace.GroupID {
	aborted := txn.listShards(wire.RecordState_RECORD_ABORTED)
	if !slices.ContainsFunc(aborted, s.isLossy) {
		return staleShards
	}
	return slices.DeleteFunc(slices.Clone(staleShards), func(shard keyspace.GroupID) bool { return slices.Contains(aborted, shard) && !s.isLossy(shard) })
}

func (s *Settlement) describePrimary(txn *evidence, closed []keyspace.GroupID) primaryShard {
	shard := txn.PrimaryShard
	return primaryShard{
		staysClosed:   slices.Contains(closed, shard),
		mayLackRecord: s.sealed[shard] != nil && s.getCommittedFloor(shard) <= txn.StartTs && (s.isLossy(shard) || s.isBehindHorizon(shard)),
	}
}

// Settle decides the transactions, and reopens all shards but closed. A lock whose primary is on one of those stays
// until a later run, unless its commit is known. Settle erases the evidence of a loss on the shards that it reopens, so
// the caller first stores the report of Audit.
func (s *Settlement) Settle(closed []keyspace.GroupID, done func(*wire.Error)) {
	s.onFailure = done
	s.scanUnsettled(func(batch []*evidence, resume func()) {
		decisions := map[keyspace.GroupID][]*wire.SettledTxn{}
		for _, txn := range batch {
			result := decideTxn(txn, s.describePrimary(txn, closed))
			settled := &wire.SettledTxn{Txn: txn.AuditedTxn, CommitTs: result.commitTS, IsOutcomeUnknown: result.isOutcomeUnknown}
			// A closed shard keeps the evidence of a partly applied transaction. Its other locks cannot wait, because their primary records expire.
			for _, shard := range result.undecidedShards {
				if len(result.lostShards) == 0 || !slices.Contains(closed, shard) {
					decisions[shard] = append(decisions[shard], settled)
				}
			}
		}
		s.callShards(func(shard keyspace.GroupID) *wire.SettlementRequest {
			if len(decisions[shard]) == 0 {
				return nil
			}
			return &wire.SettlementRequest{Step: &wire.SettlementRequest_Decide{Decide: &wire.DecideRequest{Txns: decisions[shard], IsStale: s.isStale[shard]}}}
		}, nil, resume)
	}, func() { s.reopenShards(closed, func() { done(nil) }) })
}

func (s *Settlement) reopenShards(closed []keyspace.GroupID, done func()) {
	s.callShards(func(shard keyspace.GroupID) *wire.SettlementRequest {
		if slices.Contains(closed, shard) {
			return nil
		}
		reopen := &wire.ReopenRequest{MinStartTs: s.config.OracleFloor}
		if s.isLossy(shard) {
			reopen.LostOutcomeHorizon = s.config.OracleFloor
			if s.config.ClusterVersion >= clusterversion.Version5 {
				reopen.LostOutcomeStartTs = s.getCommittedFloor(shard)
			}
		}
		return &wire.SettlementRequest{Step: &wire.SettlementRequest_Reopen{Reopen: reopen}}
	}, nil, done)
}
