// Package recovery keeps a Raft group safe when a replica restarts on an empty disk or a stale copy of its
// disk. Raft assumes that a replica remembers its votes and its acknowledged entries. This package decides which
// messages reach Raft, and when, while that is in doubt. It performs no I/O and reads no clock.
//
// The fault model is one lost disk per group at a time, and any number of crashes. A replica is trusted if it has
// caught up with a leader or won an election since it started, and has run continuously since. Otherwise it is
// recovering, or empty if it has started without data (rebuild.go). The caller reports an interruption with [State.Distrust].
//
// The model in this package's tests checks that these invariants lose no committed entry and need no operator:
//
//  1. Rejoin (rejoin.go, peer.go). A recovering or empty replica follows a leader, and becomes trusted, only
//     after a quorum has confirmed that leader since the replica started. It has the leader's log of that
//     time before it is trusted.
//  2. Quorum (quorum.go). A leader has the votes of a majority of trusted replicas, or of a recovery
//     quorum, which shares two voters with every majority. Joint consensus extends this to configuration changes.
//  3. Freshness (election.go). A response counts only for the run that requested it. A vote that its sender may
//     forget counts only if the sender has been in one run throughout the election.
//  4. Empty voter (election.go). An empty voter counts only if the group's desired nodes know of no committed entry
//     that the candidate lacks, such as the removal of that voter. A trusted candidate that is one of two voters lacks none.
//  5. Fence (node_fence.go). Before a recovering or empty replica affects the group, a quorum raises the fence of its
//     node to a log position that did not exist when that replica started. That ends the trust in a process
//     that still runs on the node's former host.
//  6. Replacement (peer.go). A replica that provably lacks acknowledged entries, or has other committed
//     entries than the leader, rejoins only under a new replica ID.
//
// Beyond the fault model, a group waits for package generation, whose plans the model checks too.
//
// The caller also refuses a pre-vote for a term that it has reached, repeats a vote only for the same run, takes a
// heartbeat's commit index only if its log ends in that term, stores the [Fence] and keeps tombstones.
package recovery
