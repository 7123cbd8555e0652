package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
)

func TestOverwriteOnAFullDiskIsMeasuredAfterTheOutcomeOfALock(t *testing.T) {
	for outcome, expected := range map[string]string{"commit txn=100 at=110": "prepared", "abort txn=100": "DISK_FULL"} {
		h := newDiskHarness(t, criticalMebibytes, 3)
		limitingDisk := h.disk
		h.disk = diskspace.ReplicaDisk{}
		require.Contains(t, h.sendPrewrite(0, "txn=100 put=(k:first)"), "prepared")
		h.disk = limitingDisk
		require.NotContains(t, h.sendPrewrite(0, "txn=200 put=(k:other)"), "DISK_FULL")
		output := h.runLine(outcome) + h.runLine("sleep ms=300")
		require.Contains(t, output, expected, outcome)
	}
}
