package generation

import (
	"errors"
	"fmt"
	"strings"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/keyspace"
)

var (
	// ErrInvalidNodes reports that the Config names an unknown node, or as lost a running one or all.
	ErrInvalidNodes = errors.New("invalid node list")
	// ErrNodeUnavailable reports that a node which is not lost has not answered.
	ErrNodeUnavailable = errors.New("every node that is not lost must answer")
)

// DataLossError reports a loss that Config.AcceptsDataLoss does not cover.
type DataLossError struct {
	Shards []keyspace.GroupID
	// AreClosed means that the other shards are recovered, and that Shards stay closed. Otherwise the run has changed nothing.
	AreClosed bool
	// UnconfirmedNodes holds the addresses of Plan.UnconfirmedNodeIDs.
	UnconfirmedNodes []string
}

func (e *DataLossError) Error() string {
	if e.AreClosed {
		return fmt.Sprintf("all shards serve except %s, whose loss is not accepted; repeat the command with --accept-data-loss to open the rest", clusterstatus.NameGroups(e.Shards))
	}
	return fmt.Sprintf("the surviving disks may lack acknowledged writes of %s, so nothing was changed; start a lost node on its current disk; "+
		"%sotherwise add --accept-data-loss, or --close-lossy-shards to recover only the others", clusterstatus.NameGroups(e.Shards), adviseConfirmation(e.UnconfirmedNodes))
}

// SplitBrainError reports a Plan.MaySplit that Config.AreLostDisksDestroyed does not cover. The run has changed nothing.
type SplitBrainError struct {
	UnconfirmedNodes []string // As in DataLossError.
}

func (e *SplitBrainError) Error() string {
	return "the missing disks may be a majority of the metadata group, which would serve as a second cluster while it reaches no survivor, so nothing was changed; " +
		"start a lost node on its current disk; " + adviseConfirmation(e.UnconfirmedNodes) +
		"otherwise make sure that no node runs or can ever start on a missing disk, and add --confirm-destroyed"
}

func adviseConfirmation(addresses []string) string {
	if len(addresses) == 0 {
		return ""
	}
	return "or, if these restarted or paused nodes were not restored from a copy or a snapshot, add --confirm-current " + strings.Join(addresses, ",") + "; "
}
