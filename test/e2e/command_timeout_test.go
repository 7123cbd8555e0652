package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/localcluster"
)

func TestCommandsOutlastAnOutageWithinTheirTimeout(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{})
	var id primakv.TxnID
	require.NoError(t, openClient(t, cluster.Endpoints()).Update(newContext(t), func(txn *primakv.Txn) error {
		err := txn.Put([]byte("key"), []byte("value"))
		id = txn.ID()
		return err
	}))
	require.NoError(t, cluster.Pause(1))
	require.NoError(t, cluster.Pause(2))
	time.Sleep(3 * time.Second) // The remaining node steps down.
	commands := map[*process]int{}
	for arguments, expectedCode := range map[string]int{"scan": 0, "locks": 0, "resolve " + id.String(): 0, "abort " + id.String(): exitConflict} {
		commands[cli.start(append(strings.Fields(arguments), "--timeout", "60s")...)] = expectedCode
	}
	time.Sleep(coordinator.RequestTimeout + 3*time.Second)
	require.NoError(t, cluster.Resume(1))
	require.NoError(t, cluster.Resume(2))
	for command, expectedCode := range commands {
		result := command.wait()
		require.Equal(t, expectedCode, result.exitCode, "%s", result)
	}
}

func TestLocalIsReadyWhileAJoinedNodeIsDown(t *testing.T) {
	t.Parallel()
	directory, address := t.TempDir(), findFreeAddress(t)
	local := startLocal(t, directory)
	joined := local.cli.start("server", "--data-dir", t.TempDir(), "--listen", address, "--join", local.endpoints[0])
	joined.waitForOutput("elected leader")
	waitUntil(t, "the joined node holds its replicas", func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	joined.stop(syscall.SIGTERM)
	local.stop(syscall.SIGTERM)
	startLocal(t, directory).cli.requireSuccess("put", "key", "value")
}
