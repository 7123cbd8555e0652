package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestCopyOfAProposedPrewriteIsNotProposedAgain(t *testing.T) {
	h := newHarness(t)
	h.isPaused = true
	h.sendSizedPrewrite(2, 100)
	h.replicate()
	copyCodes := h.sendSizedPrewrite(2, 100)
	h.replicate()
	require.Len(t, h.entries, 1)
	h.isPaused = false
	h.replicate()
	require.Equal(t, codeRecorder{wire.ErrorCode_ERROR_CODE_UNSPECIFIED}, *copyCodes)
	require.Equal(t, *copyCodes, *h.sendSizedPrewrite(2, 100), "a copy after the application gets its own response")
}

func TestRequestsAreKeptAliveOnlyWhileALargeEntryIsInTransit(t *testing.T) {
	for valueSize, expectedDuration := range map[int]time.Duration{100: 0, 1 << 20: 31 * time.Second} {
		h := newHarness(t)
		h.isPaused = true
		first := h.sendSizedPrewrite(2, valueSize)
		h.replicate()
		second := h.sendSizedPrewrite(3, 100)
		h.loop.Advance(2 * maxTransitTime)
		expected := slices.Repeat(codeRecorder{wire.ErrorCode_QUEUED}, int(expectedDuration/rpc.MaxWait))
		require.ElementsMatch(t, expected, *first)
		require.ElementsMatch(t, expected, *second)
	}
}

func TestProposalsWaitBrieflyAtAnyRateOfReplication(t *testing.T) {
	const valueSize, inFlightLimit = 10_000, 2
	for _, bytesPerSecond := range []int{500_000, 5_000_000} {
		h := newHarness(t)
		sendTimes, nextTS := []time.Duration(nil), keyspace.Timestamp(2)
		var longestDelay time.Duration
		for h.loop.Now() < 3*time.Second {
			for len(h.entries) < inFlightLimit {
				for request := h.newSizedPrewrite(nextTS, valueSize); h.leader.CanServe(request); request = h.newSizedPrewrite(nextTS, valueSize) {
					request.GetPrewrite().Primary = append(request.GetPrewrite().Primary, byte(nextTS>>8))
					request.GetPrewrite().Mutations[0].Key = request.GetPrewrite().Primary
					h.leader.HandleCall(rpc.Call{Request: request, Responder: new(codeRecorder)})
					sendTimes, nextTS = append(sendTimes, h.loop.Now()), nextTS+1
				}
				h.entries = append(h.entries, slices.Clone(h.leader.TakeProposal()))
			}
			h.loop.Advance(time.Duration(len(h.entries[0])) * time.Second / time.Duration(bytesPerSecond))
			longestDelay = max(longestDelay, h.loop.Now()-sendTimes[0])
			h.leader.Apply(h.entries[0], true)
			sendTimes, h.entries = sendTimes[len(h.entries[0])/valueSize:], h.entries[1:]
		}
		require.Less(t, longestDelay, time.Second, "at %d bytes per second", bytesPerSecond)
	}
}

func TestRequestsAreKeptAliveForTwiceTheLatencyOfASlowEntry(t *testing.T) {
	for latency, expectedReportCount := range map[time.Duration]int{900 * time.Millisecond: 0, 3 * time.Second: 11, time.Hour: 119} {
		h := newHarness(t)
		h.isPaused = true
		h.sendSizedPrewrite(2, 100)
		h.replicate()
		h.loop.Advance(latency)
		second := h.sendSizedPrewrite(3, 100)
		h.replicate()
		h.leader.Apply(h.entries[0], true)
		h.loop.Advance(2 * maxTransitTime)
		require.ElementsMatch(t, slices.Repeat(codeRecorder{wire.ErrorCode_QUEUED}, expectedReportCount), *second, "after an entry of %v", latency)
	}
}

func TestSlowEntryOfAnotherShardKeepsRequestsAliveOnlyWhileItIsRecent(t *testing.T) {
	const latency = 3 * time.Second
	for idleTime, expectedReportCount := range map[time.Duration]int{time.Second: 11, 2 * latency: 0} {
		h := newHarness(t)
		h.isPaused = true
		h.leader.config.Budgets.lastSlowEntry.Store(&slowEntry{latency: latency, appliedAt: h.loop.Now()})
		h.loop.Advance(idleTime)
		codes := h.sendSizedPrewrite(2, 100)
		h.replicate()
		h.loop.Advance(2 * maxTransitTime)
		require.ElementsMatch(t, slices.Repeat(codeRecorder{wire.ErrorCode_QUEUED}, expectedReportCount), *codes, "after %v", idleTime)
	}
}
