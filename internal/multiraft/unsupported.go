package multiraft

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/internal/wire"
)

// haltIfUnsupported stops the node, and does not return, unless err is nil. Unlike damage, an unsupported format
// is not repaired: a copy from a peer would have it too. It may be called outside the loop.
func (r *replica) haltIfUnsupported(err error) {
	if err != nil {
		r.worker.config.Halt(fmt.Errorf("the replica of group %d has data that this binary cannot interpret; "+
			"start the node with the release that its peers run: %w", r.group, err))
	}
}

// handlePanic takes the result of recover after a method of the state machine.
func (r *replica) handlePanic(value any) {
	if err, ok := value.(error); ok && errors.Is(err, wire.ErrUnsupportedFormat) {
		r.haltIfUnsupported(err)
	}
	panic(value)
}

// checkConfigurationEntry takes any entry whose type is not EntryNormal.
func checkConfigurationEntry(entry *raftpb.Entry) error {
	if err := wire.CheckKnown(entry); err != nil {
		return err
	}
	change, _, err := decodeChange(entry)
	if err != nil {
		return fmt.Errorf("%w: configuration change at index %d: %w", wire.ErrUnsupportedFormat, entry.GetIndex(), err)
	}
	return wire.CheckKnown(change)
}
