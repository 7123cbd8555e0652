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
	runUpgradeScenarios(t, "")
}

func TestRollingUpgradeFromVersion4(t *testing.T) {
	if upgradeSource != releasedBuild {
		t.Skip("the build tag nextversion upgrades only the current version")
	}
	slowtest.Require(t) // It also needs the Git history.
	runUpgradeScenarios(t, version4Suffix)
}

func runUpgradeScenarios(t *testing.T, suffix string) {
	for _, name := range []string{"upgrade", "upgrade-contended", "upgrade-crashes"} {
		t.Run(name, func(t *testing.T) {
			result, err := Run(t.Context(), Options{Scenario: name + suffix, Seed: 1, Builder: &testBuilder, ShardCount: 4, Rate: 200})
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
