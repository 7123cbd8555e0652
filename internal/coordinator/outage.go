package coordinator

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file moves the steps that need an unreachable shard out of the client's window. Their latency would lower
// its limit, and they would then fill it. The window of the shard bounds them instead. They also release their spans, which would
// stop the writers of healthy shards.

// suspendStepIfUnreachable keeps the client's window from counting and measuring t until its next beginStep.
func (t *Txn) suspendStepIfUnreachable(shard keyspace.GroupID) {
	if (t.load.isInStep || t.queue.entry != nil) && t.coordinator.router.IsUnreachable(shard) {
		t.suspendForOutage()
	}
}

func (t *Txn) suspendForOutage() {
	t.coordinator.releaseEntry(t.queue.entry, errNotGranted)
	t.suspendStep()
}

// suspendStepIfUnreachable is for a commit that has started before the outage, and so was not probed.
func (m *commit) suspendStepIfUnreachable() {
	isUnreachable := func(v validation) bool { return m.router.IsUnreachable(v.shard) }
	if (m.txn.load.isInStep || m.txn.queue.entry != nil) && (slices.ContainsFunc(m.prepared.Participants, m.router.IsUnreachable) || slices.ContainsFunc(m.validations, isUnreachable)) {
		m.txn.suspendForOutage()
	}
}

// probeParticipant takes the place of a prewrite in the window of shard, including the failure of its waiters after a timeout.
func (m *commit) probeParticipant(shard keyspace.GroupID) {
	window := m.router.GetWindow(shard)
	window.Enter()
	m.pendingCount++
	m.call(newInspectRequest(shard, m.prepared.ID), func(response *wire.Response) {
		if window.Leave(); response.Error.GetCode() == wire.ErrorCode_UNAVAILABLE {
			window.FailWaiters(response.Error)
		}
		if !m.isStopped && m.countResponse(shard, response) {
			m.txn.beginStep() // The transaction has passed the client's window, so the result has no gate.
			m.prewrite()
		}
	})
}
