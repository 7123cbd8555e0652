package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreWaitsForDiskSpaceUntilItsTimeout(t *testing.T) {
	t.Parallel()
	source, target := startReserveFixture(t, 1<<30), startReserveFixture(t, 48<<20)
	path := filepath.Join(t.TempDir(), "backup.pkv")
	sourceCLI, targetCLI := newCLI(t).withEndpoints(source.address), newCLI(t).withEndpoints(target.address)
	sourceCLI.requireSuccess("put", "key", "value")
	sourceCLI.requireSuccess("backup", path)

	restore := targetCLI.start("restore", path)
	waitUntil(t, "a refused write is repeated", func() bool { return sumMetric(t, []string{target.address}, "primakv_aborts_total") >= 2 })
	target.disk.SetCapacity(1 << 30)
	require.Zero(t, restore.wait().exitCode)
	require.Contains(t, targetCLI.requireSuccess("get", "key"), "value")

	tooSmall := startReserveFixture(t, 48<<20)
	newCLI(t).withEndpoints(tooSmall.address).requireFailure(exitDiskFull, "disk full", "restore", path, "--timeout=5s")
}
