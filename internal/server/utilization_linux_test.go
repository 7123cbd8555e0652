package server

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUtilizationIsThatOfTheScarcerResource(t *testing.T) {
	start := cpuTimes{sampledAt: time.Now(), cpuCount: 8}
	end := cpuTimes{start.sampledAt.Add(2 * time.Second), 3, 4, 8}
	require.InDelta(t, 0.75, computeUtilization(start, end, 8), 1e-9, "other processes use the CPUs")
	end.idleSeconds = 13
	require.InDelta(t, 0.75, computeUtilization(start, end, 2), 1e-9, "the process has a quota")
	require.Zero(t, computeUtilization(cpuTimes{}, end, 2), "the first sample has no predecessor")
}

func TestCPUTimesCoverTheAllowedCPUs(t *testing.T) {
	times, err := readCPUTimes()
	require.NoError(t, err)
	require.Equal(t, runtime.NumCPU(), times.cpuCount)
	require.Positive(t, times.processSeconds)
}
