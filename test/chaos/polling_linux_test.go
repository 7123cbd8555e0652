package chaos

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// listAllowedCPUs returns up to count of the CPUs on which the process may run.
func listAllowedCPUs(t *testing.T, count int) (cpus []string) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; len(cpus) < min(count, allowed.Count()); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus
}

func TestThousandsOfClientsOpenOnTwoCPUs(t *testing.T) {
	slowtest.Require(t)
	builder := &testBuilder
	runnerExecutable, err := builder.getExecutable(t.Context(), runnerPackage, standardBuild)
	require.NoError(t, err)
	nodeExecutable, err := builder.getExecutable(t.Context(), nodePackage, standardBuild)
	require.NoError(t, err)
	t.Setenv("TMPDIR", t.TempDir())

	output, runErr := exec.CommandContext(t.Context(), "taskset", "-c", strings.Join(listAllowedCPUs(t, 2), ","), runnerExecutable, "--json",
		"--executable", nodeExecutable, "--scenario", "polled-restart", "--nodes", "3", "--shards", "8", "--rate", "1000", "--duration", "2s").Output()
	var result Result
	require.NoError(t, json.Unmarshal(output, &result), "the runner ended with %v", runErr)
	var violation error
	if result.Violations > 0 || result.Figures["failed_polls"] > 0 {
		violation = fmt.Errorf("expected no failed Open or poll: %v", result)
	}
	knownbug.ExpectRace(t, violation)
}
