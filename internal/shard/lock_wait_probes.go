package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A prewrite that waits for a range turn may belong to a transaction with locks outside the ranges, for which the turn's holder
// waits. Probes find these cycles by edge chasing. A wait of any other transaction admits no prewrite, or the holder would starve.

const (
	// maxTurnHolderCount bounds rangeTurn.holders, and thus the size of a probe.
	maxTurnHolderCount = 64
	// maxProbeHopCount bounds the messages that one probe causes. The turn's timeout ends a longer cycle.
	maxProbeHopCount = 4
)

func (t *rangeTurn) addHolder(startTS keyspace.Timestamp) {
	if startTS != 0 && len(t.holders) < maxTurnHolderCount && !slices.Contains(t.holders, startTS) {
		t.holders = append(t.holders, startTS)
	}
}

func (l *leader) handleSetTurnHolder(r request, holder *wire.SetTurnHolderRequest) {
	if turn, _ := l.findRangeTurn(holder.Ticket); turn != nil && turn.attempt == holder.Attempt {
		turn.addHolder(holder.StartTs)
	}
	r.Reply(new(wire.Response))
}

// probeTargets lists the transactions whose lock waiters each shard must examine.
type probeTargets map[keyspace.GroupID][]*wire.BlockedTxn

func (p probeTargets) addTxn(shards []keyspace.GroupID, startTS, parkedStartTS keyspace.Timestamp) {
	for _, shard := range shards {
		p[shard] = append(p[shard], &wire.BlockedTxn{StartTs: startTS, ParkedStartTs: parkedStartTS})
	}
}

// sendProbes sends each shard of targets a copy of template with its transactions.
func (l *leader) sendProbes(template *wire.ProbeLockWaitsRequest, targets probeTargets) {
	for _, shard := range slices.Sorted(maps.Keys(targets)) {
		probe := template.CloneVT()
		probe.Blocked = targets[shard]
		l.config.Caller.Send(&wire.Request{Group: shard, Body: &wire.Request_ProbeLockWaits{ProbeLockWaits: probe}})
	}
}

// probeLockWaits starts the probes for the prewrites that wait for turn. Each sweep repeats it, so a probe may be lost.
func (l *leader) probeLockWaits(turn *rangeTurn) {
	if len(turn.holders) == 0 {
		return
	}
	targets := probeTargets{}
	for _, startTS := range slices.Sorted(maps.Keys(turn.parkedShards)) {
		targets.addTxn(turn.parkedShards[startTS], startTS, startTS)
	}
	l.sendProbes(&wire.ProbeLockWaitsRequest{Ticket: turn.ticket, TurnShard: l.config.Group, HolderStartTs: turn.holders}, targets)
}

func (l *leader) handleProbeLockWaits(r request, probe *wire.ProbeLockWaitsRequest) {
	targets, isVisited := probeTargets{}, map[[2]keyspace.Timestamp]bool{}
	// The body that identifies a dropped waiter is gone, so it may be the holder's.
	mayBeHolder := func(waiter request) bool {
		return waiter.isDropped() || slices.Contains(probe.HolderStartTs, getWaiterStartTS(waiter.Request))
	}
	for _, blocked := range probe.Blocked {
		txn, edge := l.locks.getTxn(blocked.GetStartTs()), [2]keyspace.Timestamp{blocked.GetStartTs(), blocked.GetParkedStartTs()}
		if txn == nil || txn.release != nil || blocked.GetParkedStartTs() == 0 || isVisited[edge] {
			continue
		}
		isVisited[edge] = true
		if slices.ContainsFunc(txn.waiters, mayBeHolder) {
			l.sendAdmission(probe.TurnShard, probe.Ticket, blocked.ParkedStartTs)
			continue
		}
		for _, waiter := range txn.waiters {
			targets.addTxn(l.listLockShards(waiter.Request), getWaiterStartTS(waiter.Request), blocked.ParkedStartTs)
		}
	}
	if probe.HopCount < maxProbeHopCount {
		l.sendProbes(&wire.ProbeLockWaitsRequest{
			Ticket: probe.Ticket, TurnShard: probe.TurnShard, HolderStartTs: probe.HolderStartTs, HopCount: probe.HopCount + 1,
		}, targets)
	}
	r.Reply(new(wire.Response))
}

// getWaiterStartTS returns the start timestamp of the transaction whose request waits for a lock, or 0.
func getWaiterStartTS(waiter *wire.Request) keyspace.Timestamp {
	read := waiter.GetRead()
	return cmp.Or(read.GetHolderStartTs(), read.GetTs(), waiter.GetScan().GetTs(), waiter.GetPrewrite().GetStartTs(), waiter.GetValidate().GetStartTs())
}

// listLockShards returns the shards on which the sender of waiter may hold locks, if this leader knows them.
func (l *leader) listLockShards(waiter *wire.Request) []keyspace.GroupID {
	if prewrite := waiter.GetPrewrite(); prewrite != nil {
		return l.listOtherShards(prewrite.Participants)
	}
	if txn := l.locks.getTxn(getWaiterStartTS(waiter)); txn != nil {
		return txn.prewrite.Participants
	}
	return nil
}
