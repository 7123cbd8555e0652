package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Any change of a message alters the schedules of these seeds. See journal/bug-late-commit-after-a-restart.md.
func TestCommitOfAllShardsFollowsARestartInTime(t *testing.T) {
	for _, seed := range []uint64{203008737, 203106728, 203108991} {
		require.NoError(t, Run(seed, nil).Err, "seed %d", seed)
	}
}
