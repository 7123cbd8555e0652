package chaos

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

func TestRollingUpgrade(t *testing.T) {
	if upgradeSource == releasedBuild {
		slowtest.Require(t) // It also needs the Git history.
	}
	builder := &testBuilder
	for _, name := range []string{"upgrade", "upgrade-contended", "upgrade-crashes"} {
		t.Run(name, func(t *testing.T) {
			result, err := Run(t.Context(), Options{Scenario: name, Seed: 1, Builder: builder, ShardCount: 4, Rate: 200})
			require.NoError(t, err)
			require.Zero(t, result.Violations, result.String())
			require.Positive(t, result.Figures["checked_txns"])
			require.Positive(t, result.Figures["completed_jobs"])
			t.Log(result)
			if name == "upgrade-contended" && result.Failed > 0 {
				// The syncs of this machine decide. TestRollingRestartWithSlowSyncsFailsNoContendedTransaction always fails.
				knownbug.ExpectRace(t, fmt.Errorf("%d transactions failed", result.Failed))
			}
		})
	}
}
