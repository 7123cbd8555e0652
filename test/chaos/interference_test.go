package chaos

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterferencesViolateNothing(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("builds and starts node processes, on Linux")
	}
	builder := &testBuilder
	for _, name := range ListInterferenceScenarios() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), Options{
				Scenario: name, Seed: 1, Builder: builder, IsQuick: true,
				NodeCount: 3, ShardCount: 4, Rate: 200, Duration: 1500 * time.Millisecond,
			})
			require.NoError(t, err)
			require.Zero(t, result.Violations, result.String())
			require.Positive(t, result.TxnPerSecond, result.String())
		})
	}
}
