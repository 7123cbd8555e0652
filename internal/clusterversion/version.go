// Package clusterversion defines the cluster version: one number for the wire protocol, the replicated commands and
// state, and the data directory.
//
// A binary supports a Range of versions. A cluster stays at its version, whatever binaries its nodes run, until
// `primakv upgrade finalize` raises it. Until then no node writes anything of a later version, so each can return to its
// previous binary. docs/architecture.md has the rules for a change of a format.
package clusterversion

// Version identifies the formats that a cluster may use.
type Version uint32

// Base is the first version that nodes negotiate. A log, a checkpoint or a cluster map that names no version has it.
const Base Version = 4

// Oldest and Latest are the bounds of the versions at which this binary can run.
const (
	Oldest         = Base
	Latest Version = 4
)
