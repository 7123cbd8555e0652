package recovery

import (
	"math/rand/v2"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// State is the recovery state of one replica during one process. It outlasts the installation of a snapshot.
type State struct {
	replica Replica
	random  *rand.Rand
	trust   wire.ReplicaTrust // Never TRUST_EMPTY, which Stamp derives from the log.
	// runID is random. It tells the replica's messages from those that it sent before its recovery began.
	runID uint64
	epoch uint64 // See Fence.
	// wonForcedTerm is the term of the last forced election that this process has won, or 0.
	wonForcedTerm uint64
	// electorTerm is the term of the forced election of which the replica is an intact elector, or 0. See elector.go.
	electorTerm uint64
	// inheritedVoteTerm is 0, or a forced term whose vote was on the disk but not in the marker. It may be another host's.
	inheritedVoteTerm uint64
	// nodeFences is Fence.NodeFences for record.fence.
	nodeFences []*wire.NodeFence

	minForcedEpoch uint64 // Not 0 from Force to EndForce.
	inquiry        inquiry
	objection      string // Why the last inquiry prevented a forced election, or "".

	// Invariant: slot holds record, with reached as its written, if hasValidMarker, and otherwise zeros.
	slot   *MarkerSlot
	record markerRecord
	// reached is the highest position that this process, or one whose marker it has resumed, has written or is known
	// to have outlived. The fence for a later process of the node is higher, whatever the disk has retained.
	reached Position
	// replacement describes the last write after which the log ended at a lower position than before.
	replacement struct{ previous, written Position }

	acknowledgements acknowledgements // Invariant: slot holds those of the other nodes.

	rejoin   rejoin
	election election
}

// Start returns the state of a replica that has loaded disk: resumed if slot matches it, and otherwise recovering.
// storedFence is the position of the fence on disk, which the caller must pass to RaiseFence after Attach.
func Start(random *rand.Rand, slot *MarkerSlot, disk DiskState, storedFence Position) *State {
	s := &State{random: random, trust: wire.ReplicaTrust_TRUST_RECOVERING, slot: slot}
	s.runID = s.drawID()
	previous := slot.load()
	reached := previous.written
	if GetEpoch(reached.Term) > GetEpoch(disk.Last.Term) {
		reached = disk.Last // The disk may also lack the epoch that supersedes it.
	}
	if previous.matches(disk) && !reached.IsBefore(previous.fence) {
		s.trust, s.reached = wire.ReplicaTrust_TRUST_RESUMED, reached
		if storedFence.IsBefore(previous.fence) {
			s.record.fence = previous.fence // A marker names no node, so this applies to all.
		}
	}
	if previous.matches(disk) {
		s.acknowledgements = slot.acknowledgements.load()
		s.resumeElector(previous, disk)
	} else {
		// The disks of all nodes may have been restored, and the group then continues in earlier terms.
		slot.acknowledgements.store(acknowledgements{}, 0)
	}
	return s
}

// Attach must follow Start and each installation of a snapshot. disk is the durable state of replica.
func (s *State) Attach(replica Replica, disk DiskState) {
	s.replica, s.record.written = replica, disk.Last
	s.raiseReached(disk.Last)
	s.RecordSync(disk)
}

func (s *State) raiseReached(position Position) {
	if s.reached.IsBefore(position) {
		s.reached = position
	}
}

func (s *State) listVoters() []uint64 { return slices.Concat(s.replica.ListVoterSets()...) }

// drawID returns a random number other than 0.
func (s *State) drawID() uint64 { return s.random.Uint64() | 1 }

// IsTrusted reports whether the replica is known to have all that it has ever promised.
func (s *State) IsTrusted() bool { return s.trust == wire.ReplicaTrust_TRUST_CONFIRMED }

// Trust ends the recovery of a replica that has won an election, or that can have no peer.
func (s *State) Trust() {
	s.inquiry, s.objection = inquiry{}, ""
	s.setTrust(wire.ReplicaTrust_TRUST_CONFIRMED)
}

func (s *State) setTrust(trust wire.ReplicaTrust) {
	s.trust = trust
	s.updateMarker()
}

// RecordWrite must precede a write after which the log ends at last.
func (s *State) RecordWrite(last Position) {
	if last.IsBefore(s.record.written) {
		s.replacement.previous, s.replacement.written = s.record.written, last
	}
	if last.IsBefore(s.record.durable.Last) {
		s.record.durable.Last = last // The replaced entries were never committed.
	}
	s.record.written = last
	s.raiseReached(last)
	s.updateMarker()
}

// RecordSync must precede each vote or acknowledgement that relies on the durability of disk.
func (s *State) RecordSync(disk DiskState) {
	if r := s.replacement; r.written.IsBefore(disk.Last) && !r.previous.IsBefore(disk.Last) && s.replica.LacksEntry(disk.Last) {
		disk.Last = r.written // The sync precedes the replacement, which may reach the disk at any time.
	}
	s.record.durable = disk
	if epoch := s.GetEntryEpoch(disk.Last.Term); epoch > s.epoch {
		s.RaiseFence(Fence{Epoch: epoch})
	}
	s.updateMarker()
}

func (s *State) updateMarker() {
	if s.IsTrusted() && s.HasSyncedEpoch(s.electorTerm) {
		s.electorTerm = 0
	}
	if !s.hasValidMarker() {
		s.slot.store(markerRecord{})
		return
	}
	record := markerRecord{durable: s.record.durable, written: s.reached, fence: s.record.fence}
	if s.electorTerm != 0 {
		record.fence = Position{electorFenceTerm, s.electorTerm}
	}
	if record.durable.Vote != 0 && record.durable.Term == s.inheritedVoteTerm {
		record.durable.Vote |= inheritedVoteFlag
	}
	s.slot.store(record)
}

// Stamp adds the replica's trust, run ID, fence, force and acknowledgements to an outgoing message.
func (s *State) Stamp(message *wire.RaftMessage) {
	message.Trust, message.RunId = s.trust, s.runID
	message.FenceTerm, message.FenceIndex, message.NodeFences = s.record.fence.Term, s.record.fence.Index, s.nodeFences
	message.Epoch, message.MinForcedEpoch, message.IsIntactElector = s.epoch, s.minForcedEpoch, s.electorTerm != 0
	s.stampAcknowledgements(message)
	if s.record.written.Index == 0 {
		message.Trust = wire.ReplicaTrust_TRUST_EMPTY
	}
}

// MergeFence must precede the handling of each incoming message.
func (s *State) MergeFence(message *wire.RaftMessage) { s.RaiseFence(DecodeFence(message)) }

func getFence(message *wire.RaftMessage) Position {
	return Position{message.FenceTerm, message.FenceIndex}
}

func (s *State) raiseFence(fence Position) {
	if !s.record.fence.IsBefore(fence) {
		return
	}
	s.updateElectorTerm(fence)
	s.record.fence = fence
	if s.trust == wire.ReplicaTrust_TRUST_RESUMED && s.reached.IsBefore(fence) {
		s.trust = wire.ReplicaTrust_TRUST_RECOVERING
	}
	s.updateMarker()
}

// isSenderIntact reports whether the sender of message is trusted or resumed, although it knows the fence that applies to it.
func (s *State) isSenderIntact(message *wire.RaftMessage) bool {
	return message.Trust == wire.ReplicaTrust_TRUST_CONFIRMED && s.knowsReplicaFence(message, message.From) ||
		message.Trust == wire.ReplicaTrust_TRUST_RESUMED && !getFence(message).IsBefore(s.record.fence)
}
