package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuorumRule(t *testing.T) {
	for votes, expected := range map[tally]bool{
		{voterCount: 1, trustedCount: 1}:                     true,
		{voterCount: 1, recoveringCount: 1}:                  false,
		{voterCount: 1, emptyCount: 1}:                       false,
		{voterCount: 2, recoveringCount: 2}:                  true,
		{voterCount: 2, trustedCount: 1}:                     false,
		{voterCount: 2, recoveringCount: 1, emptyCount: 1}:   true,
		{voterCount: 3, trustedCount: 2}:                     true,
		{voterCount: 3, trustedCount: 1, recoveringCount: 1}: false,
		{voterCount: 3, recoveringCount: 2, emptyCount: 1}:   true,
		{voterCount: 3, trustedCount: 1, emptyCount: 2}:      false,
		{voterCount: 4, trustedCount: 2}:                     false,
		{voterCount: 4, recoveringCount: 2, emptyCount: 1}:   true,
		{voterCount: 4, recoveringCount: 1, emptyCount: 2}:   false,
		{voterCount: 5, trustedCount: 2, recoveringCount: 1}: false,
		{voterCount: 5, recoveringCount: 3, emptyCount: 1}:   true,
		{voterCount: 5, recoveringCount: 4}:                  true,
	} {
		require.Equal(t, expected, votes.isWon(), "%+v", votes)
	}
}
