package chaos

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/slowtest"
)

func TestRecoverAcceptsALossOnANodeOfTheRelease(t *testing.T) {
	slowtest.Require(t) // It also needs the Git history.
	builder := &testBuilder
	releasedExecutable, err := builder.getExecutable(t.Context(), nodePackage, version4Build)
	require.NoError(t, err)
	executable, err := builder.getExecutable(t.Context(), nodePackage, standardBuild)
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Executable: releasedExecutable, DataDirectory: t.TempDir(), ShardCount: 2})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	endpoints := cluster.Endpoints()
	runPrimakv := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), executable, append(arguments, "--endpoints", endpoints[0])...).CombinedOutput()
		return string(output), err
	}
	output, err := runPrimakv("put", "key", "value")
	require.NoError(t, err, output)
	client := cluster.DialAdmin()
	defer client.Close()
	require.Eventually(t, func() bool {
		status, err := client.GetStatus(t.Context())
		return err == nil && status.Watermarks.GetHorizon() > 0
	}, time.Minute, 100*time.Millisecond, "the range of a loss starts at 0 until the shards have a safe point")
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	arguments := []string{"recover", "--lost", strings.Join(endpoints[1:], ","), "--confirm-destroyed", "--timeout", "1m"}

	output, err = runPrimakv(append(arguments, "--close-lossy-shards", "--confirm-current", endpoints[0], "--dry-run")...)
	require.EqualError(t, err, "exit status 2", output)
	require.Contains(t, output, endpoints[0]+" runs an earlier release")

	output, err = runPrimakv(append(arguments, "--accept-data-loss")...)
	require.NoError(t, err, output)
	output, err = runPrimakv("get", "key", "--timeout", "1m")
	require.NoError(t, err, output)
	require.Contains(t, output, "value")
}
