package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// The seed damages one key on both voters of a shard, and another key on a replica that has just been removed.
// A change of the simulated code changes the schedule, so the bug may not show.
func TestShardRecoversFromTheCopyOfARemovedReplica(t *testing.T) {
	const seed = 80109312
	err := Run(seed, nil).Err
	if err != nil {
		require.ErrorContains(t, err, "have damaged tables, and no replica is intact")
	}
	knownbug.ExpectRace(t, err)
}
