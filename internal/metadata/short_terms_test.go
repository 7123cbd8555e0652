package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

func startHarnessAtVersion(t *testing.T, version clusterversion.Version) *harness {
	h := startHarness(t, 3, Settings{})
	h.group.leader.editMap(func(next *wire.ClusterMap) { next.ClusterVersion = version })
	h.run(time.Second)
	return h
}

func TestSafePointAdvancesThroughTermsShorterThanTheRetention(t *testing.T) {
	for _, termLength := range []time.Duration{2 * time.Second, 5 * time.Second, 9 * time.Second} {
		h := startHarnessAtVersion(t, clusterversion.Version5)
		unpinnedTS, pinnedTS := h.getTimestamp(), h.getTimestamp()
		runTerms := func(isPinned bool) {
			for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += termLength {
				h.changeLeader()
				h.run(time.Second)
				if isPinned {
					h.setPin(&wire.PinRequest{ClientId: 1, StartTs: pinnedTS})
				}
				h.run(termLength - time.Second)
			}
		}
		runTerms(true)
		require.Greater(t, h.getWatermarks().SafePoint, unpinnedTS, "terms of %v", termLength)
		require.Equal(t, pinnedTS, h.getWatermarks().SafePoint, "terms of %v", termLength)
		runTerms(false)
		require.Greater(t, h.getWatermarks().SafePoint, pinnedTS, "terms of %v", termLength)
	}
}

func TestRetentionWindowIsNotStoredBeforeVersion5(t *testing.T) {
	h := startHarnessAtVersion(t, clusterversion.Base)
	h.run(time.Minute)
	require.Nil(t, h.group.state.Retention.Window)
}
