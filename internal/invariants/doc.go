// Package invariants switches on the consistency checks that are too slow for production. They find a
// broken data structure near its cause, so use the build tag for the simulator and after changing
// package mvcc. See journal/invariants.md.
package invariants
