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
	runID         uint64
	mayBeRestored bool // From SuspectRestore until Trust.
	// nodeFences is Fence.NodeFences for fence.
	nodeFences []*wire.NodeFence

	written Position // The last entry of the log.
	fence   Position
	// reached is the highest position that the log has had in this process. The fence for a later process of the node is higher.
	reached Position

	rebuildTarget Position // See rebuild.go.

	rejoin   rejoin
	election election
}

// Start returns the state of a replica that has just started, which is recovering.
func Start(random *rand.Rand) *State {
	s := &State{random: random, trust: wire.ReplicaTrust_TRUST_RECOVERING}
	s.runID = s.drawID()
	return s
}

// Attach must follow Start and each installation of a snapshot. The durable log of replica ends at last.
func (s *State) Attach(replica Replica, last Position) {
	s.replica = replica
	s.RecordWrite(last)
}

func (s *State) listVoters() []uint64 { return slices.Concat(s.replica.ListVoterSets()...) }

// drawID returns a random number other than 0.
func (s *State) drawID() uint64 { return s.random.Uint64() | 1 }

// IsTrusted reports whether the replica is known to have all that it has ever promised.
func (s *State) IsTrusted() bool { return s.trust == wire.ReplicaTrust_TRUST_CONFIRMED }

// Trust ends the recovery of a replica that has won an election, or that can have no peer.
func (s *State) Trust() {
	s.trust, s.mayBeRestored = wire.ReplicaTrust_TRUST_CONFIRMED, false
}

// Distrust starts a new recovery, as a restart does. The caller must end a leadership. A restored process
// repeats the random numbers of its original, so salt must differ between the two.
func (s *State) Distrust(salt uint64) {
	s.runID, s.rejoin, s.election = s.drawID()^salt<<1, rejoin{}, election{}
	s.trust = wire.ReplicaTrust_TRUST_RECOVERING
}

// SuspectRestore reports evidence, beyond a pause, that the recovering replica has returned to an earlier state.
func (s *State) SuspectRestore() { s.mayBeRestored = true }

// MayBeRestored reports whether SuspectRestore has been called since the replica was last trusted.
func (s *State) MayBeRestored() bool { return s.mayBeRestored }

// RecordWrite must precede a write after which the log ends at last.
func (s *State) RecordWrite(last Position) {
	if s.written = last; s.reached.IsBefore(last) {
		s.reached = last
	}
}

// Stamp adds the replica's trust, run ID and fence to an outgoing message.
func (s *State) Stamp(message *wire.RaftMessage) {
	message.Trust, message.RunId = s.trust, s.runID
	message.FenceTerm, message.FenceIndex, message.NodeFences = s.fence.Term, s.fence.Index, s.nodeFences
	message.IsDiskStale = !s.IsTrusted() && s.replica.IsDiskStale()
	if s.written.Index == 0 || s.IsRebuilding() {
		message.Trust = wire.ReplicaTrust_TRUST_EMPTY
	}
}

// MergeFence must precede the handling of each incoming message.
func (s *State) MergeFence(message *wire.RaftMessage) { s.RaiseFence(DecodeFence(message)) }

func getFence(message *wire.RaftMessage) Position {
	return Position{message.FenceTerm, message.FenceIndex}
}

// isSenderTrusted reports whether the sender of message is trusted, although it knows the fence that applies to it.
func (s *State) isSenderTrusted(message *wire.RaftMessage) bool {
	return message.Trust == wire.ReplicaTrust_TRUST_CONFIRMED && s.knowsReplicaFence(message, message.From)
}
