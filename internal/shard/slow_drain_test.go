package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
)

const drainedValueCount, drainedValueSize = 4, 1_000_000

// measureDrainTime returns the virtual time in which a leader admits the deletions of drainedValueCount values, one after another.
func measureDrainTime(t *testing.T, freeMebibytes int64) time.Duration {
	h := newDiskHarness(t, freeMebibytes, 3)
	limitingDisk := h.disk
	h.disk = diskspace.ReplicaDisk{}
	for index := range drainedValueCount {
		arguments := fmt.Sprintf("txn=%d one-phase put=(k%d:%s)", 100+100*index, index, strings.Repeat("x", drainedValueSize))
		require.Contains(t, h.sendPrewrite(0, arguments), "committed")
	}
	h.disk = limitingDisk
	startedAt := h.loop.Now()
	for index := range drainedValueCount {
		output := h.sendPrewrite(300, fmt.Sprintf("txn=%d delete=(k%d)", 1000+100*index, index))
		for ; !strings.Contains(output, "prepared"); output = h.runLine("sleep ms=100") {
			require.Less(t, h.loop.Now()-startedAt, time.Minute, output)
		}
	}
	return h.loop.Now() - startedAt
}

// See journal/bug-full-disk-drains-slowly.md.
func TestFullDiskAdmitsDeletionsWithinTheRequestTimeout(t *testing.T) {
	const ampleMebibytes, requestTimeout = 1 << 20, 5 * time.Second
	require.Zero(t, measureDrainTime(t, ampleMebibytes))
	require.LessOrEqual(t, measureDrainTime(t, criticalMebibytes), requestTimeout)
}
