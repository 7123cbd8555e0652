package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddOnAFullDiskIsAdmittedBesideTheLockThatCreatesItsKey(t *testing.T) {
	for _, mutation := range []string{"add=(k:1)", "put=(k:12345678)"} {
		h := newDiskHarness(t, criticalMebibytes, 3)
		require.Contains(t, h.sendPrewrite(300, "txn=100 "+mutation), "prepared")
		output := h.sendPrewrite(0, "txn=200 add=(k:1)") + h.runLine("commit txn=100 at=110") + h.runLine("sleep ms=300")
		require.Contains(t, output, "prewrite 200: prepared", mutation)
		require.Contains(t, h.sendPrewrite(0, "txn=300 add=(k:1, other:1)"), "DISK_FULL")
	}
}
