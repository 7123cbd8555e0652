package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/internal/transport"
)

const descriptorLimit = 256

// startNodeWithFewDescriptors returns the address of an initialized cluster of one node.
func startNodeWithFewDescriptors(t *testing.T, cli cli) string {
	address := findFreeAddress(t)
	cli.startProgram("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh",
		binaryPath, "server", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir(), "--listen", address)
	cli.withEndpoints(address).requireSuccess("init", "--nodes", "1", "--shards", "2")
	return address
}

// openConnections opens more connections than the node has descriptors, and sends request on each unless it is nil.
func openConnections(t *testing.T, address string, request *http.Request) {
	for range 2 * descriptorLimit {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		if request == nil {
			continue
		}
		require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request) //nolint:bodyclose // The connection stays open.
		require.NoError(t, err)
		require.Contains(t, []int{http.StatusOK, http.StatusSwitchingProtocols, http.StatusServiceUnavailable}, response.StatusCode)
	}
}

// fillLogSegments makes the node create files.
func fillLogSegments(t *testing.T, client *primakv.Client) {
	for index := range 80 {
		require.NoError(t, client.Update(newContext(t), func(txn *primakv.Txn) error {
			return txn.Put(fmt.Append(nil, index), bytes.Repeat([]byte{1}, primakv.MaxValueSize))
		}))
	}
}

func TestConnectionsWithoutCertificateKeepNobodyOut(t *testing.T) {
	t.Parallel()
	authority, certificates := t.TempDir(), filepath.Join(t.TempDir(), "node")
	cli := newCLI(t)
	cli.requireSuccess("cert", "ca", "--cert-dir", authority)
	cli.requireSuccess("cert", "node", "--ca-dir", authority, "--cert-dir", certificates, "127.0.0.1")
	cli = cli.withVariable("PRIMAKV_CERT_DIR", certificates)
	address := startNodeWithFewDescriptors(t, cli)
	clientTLS, err := security.LoadClientConfig(certificates)
	require.NoError(t, err)
	client, err := primakv.Open(newContext(t), primakv.Config{Endpoints: []string{address}, TLS: clientTLS})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })

	openConnections(t, address, nil)
	fillLogSegments(t, client)
	cli.withEndpoints(address).requireSuccess("put", "key", "value")
}

func TestExcessConnectionsLeaveTheStorageItsDescriptors(t *testing.T) {
	t.Parallel()
	cli := newCLI(t)
	address := startNodeWithFewDescriptors(t, cli)
	client := openClient(t, []string{address})

	probe, err := http.NewRequest(http.MethodGet, "http://"+address+"/healthz", nil)
	require.NoError(t, err)
	openConnections(t, address, probe)
	cli.withEndpoints(address).requireSuccess("put", "key", "value")

	upgrade, err := http.NewRequest(http.MethodGet, "http://"+address+transport.Path, nil)
	require.NoError(t, err)
	upgrade.Header = transport.NewUpgradeHeader("")
	openConnections(t, address, upgrade)
	fillLogSegments(t, client)
	cli.withEndpoints(address).requireSuccess("status")
	cli.withEndpoints(address).requireFailure(exitUnavailable, "descriptor", "get", "key", "--timeout", "3s")
}
