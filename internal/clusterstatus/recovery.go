package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const unfinishedRecoveryAction = "wait for `primakv recover` to finish, or run it again"

// IsServing reports whether group has a leader that a recovery does not keep closed.
func IsServing(group *wire.GroupStatus) bool {
	return group.GetLeaderNodeId() != 0 && !group.Report.GetIsClosed()
}

// checkRecovery precedes the other problems of status with that of an unfinished recovery, which may be their cause.
func checkRecovery(clusterMap *wire.ClusterMap, reports []*wire.NodeReport, status *wire.ClusterStatus) {
	status.Generation = clusterMap.Generation
	problems := diagnoseGroups(status.Shards, func(shard *wire.GroupStatus) diagnosis {
		if !shard.Report.GetIsClosed() {
			return diagnosis{}
		}
		shard.Ready = false
		return diagnosis{"closed by an unfinished recovery", unfinishedRecoveryAction + "; it names any data loss that it refuses"}
	})
	if len(problems) == 0 && (clusterMap.PendingRecovery != nil || slices.ContainsFunc(reports, (*wire.NodeReport).GetIsFrozen)) {
		problems = []*wire.Problem{{Description: "a recovery is unfinished", Action: unfinishedRecoveryAction}}
	}
	if status.IsRecoveryUnfinished = len(problems) > 0; status.IsRecoveryUnfinished {
		status.Ready, status.Problems = false, append(problems, status.Problems...)
	}
}

// SetLosses adds to status what only the metadata leader knows: the data losses that no operator has acknowledged.
func SetLosses(status *wire.ClusterStatus, losses []*wire.LossReport) {
	status.Losses = losses
	for index, loss := range losses {
		status.Problems = slices.Insert(status.Problems, index, &wire.Problem{
			Description: DescribeLoss(loss),
			Action:      "repair the application's data from `losses` in `primakv status --json`, and run `primakv recover --acknowledge`",
		})
	}
}

// DescribeLoss summarizes loss in one sentence.
func DescribeLoss(loss *wire.LossReport) string {
	var proven, possible []keyspace.GroupID
	lostAfterTS := loss.LastTs
	for _, shard := range loss.Shards {
		if lostAfterTS = min(lostAfterTS, shard.LostAfterTs); shard.IsProven {
			proven = append(proven, shard.Shard)
		} else {
			possible = append(possible, shard.Shard)
		}
	}
	text, conjunction := "a recovery", ""
	if len(proven) > 0 {
		text, conjunction = text+" has lost commits of "+NameGroups(proven), ", and"
	}
	if len(possible) > 0 {
		text += conjunction + " may have lost commits of " + NameGroups(possible)
	}
	count := fmt.Sprint(loss.PartialTxnCount)
	if loss.IsIncomplete {
		count += ", and possibly others in that range whose records no longer exist"
	}
	return fmt.Sprintf("%s, with timestamps above %d and up to %d (partly applied transactions: %s)", text, lostAfterTS, loss.LastTs, count)
}
