package clusterstatus

import "github.com/primakv/primakv/internal/wire"

// SetRestoreState adds to status what only the metadata leader knows: whether a restore is unfinished.
func SetRestoreState(status *wire.ClusterStatus, isIncomplete bool) {
	if status.IsRestoreIncomplete = isIncomplete; isIncomplete {
		status.Problems = append(status.Problems, &wire.Problem{
			Description: "a restore is unfinished, so the cluster refuses transactions",
			Action:      "wait for `primakv restore` to finish, or run it again",
		})
	}
}
