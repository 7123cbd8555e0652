package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/slowtest"
)

func TestRollingUpgrade(t *testing.T) {
	if upgradeSource == releasedBuild {
		slowtest.Require(t) // It also needs the Git history.
	}
	builder := &Builder{Directory: t.TempDir()}
	for _, name := range []string{"upgrade", "upgrade-crashes"} {
		t.Run(name, func(t *testing.T) {
			result, err := Run(t.Context(), Options{Scenario: name, Seed: 1, Builder: builder, ShardCount: 4, Rate: 200})
			require.NoError(t, err)
			require.Zero(t, result.Violations, result.String())
			require.Positive(t, result.Figures["checked_txns"])
			require.Positive(t, result.Figures["completed_jobs"])
			t.Log(result)
		})
	}
}
