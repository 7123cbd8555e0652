package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

func TestBulkLoadOfManyShardsAtTheMinimumMemoryLimitBlocksNoNode(t *testing.T) {
	slowtest.Require(t)
	t.Setenv("GOMAXPROCS", "2")
	cluster := startMinimumMemoryCluster(t, 128)
	load := newCLI(t).withEndpoints(cluster.Endpoints()...).start("bench", "claim", "--duration", "1s")
	var violation error
	for end := time.Now().Add(40 * time.Second); violation == nil && load.IsRunning() && time.Now().Before(end); time.Sleep(time.Second) {
		for index := range cluster.Endpoints() {
			log, err := os.ReadFile(cluster.LogPath(index))
			require.NoError(t, err)
			if strings.Contains(string(log), "this node is blocked") {
				violation = fmt.Errorf("node %d is blocked although its disk works", index+1)
			}
		}
	}
	if !load.IsRunning() {
		if result := load.wait(); result.exitCode != 0 {
			require.NotEqual(t, exitUsage, result.exitCode, "%s", result)
			violation = fmt.Errorf("the load has failed: %s", result)
		}
	}
	knownbug.ExpectRace(t, violation)
}

func TestSmallLoadOnAThousandShardsAtTheMinimumMemoryLimit(t *testing.T) {
	slowtest.Require(t)
	t.Setenv("GOMAXPROCS", "2")
	cluster := startMinimumMemoryCluster(t, 1024)
	load := newCLI(t).withEndpoints(cluster.Endpoints()...).start("bench", "jobqueue", "--rate", "300", "--duration", "1s")
	var violation error
	for end := time.Now().Add(30 * time.Second); violation == nil && load.IsRunning(); time.Sleep(time.Second) {
		if violation = checkPeakMemory(t, cluster); violation == nil && time.Now().After(end) {
			violation = errors.New("10,000 small jobs are not enqueued and verified within 30 s")
		}
	}
	if violation == nil {
		if result := load.wait(); result.exitCode != 0 {
			violation = fmt.Errorf("the load has failed: %s", result)
		}
	}
	knownbug.ExpectRace(t, violation)
}
