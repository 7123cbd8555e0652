package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/security"
)

// The certificates of two of three nodes expire. See journal/bug-connection-outlives-its-certificate.md.
func TestExpiredNodesKeepTheirGatewayAndStatusAdvisesRenewal(t *testing.T) {
	t.Parallel()
	caDirectory := t.TempDir()
	addresses := []string{findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)}
	cli := newCLI(t).withEndpoints(addresses...).withVariable("PRIMAKV_CERT_DIR", caDirectory)
	cli.requireSuccess("cert", "ca")
	cli.requireSuccess("cert", "admin")
	for index, lifetime := range []string{"1h", "20s", "20s"} {
		directory := t.TempDir()
		cli.requireSuccess("cert", "node", "--ca-dir", caDirectory, "--cert-dir", directory, "--lifetime", lifetime, "127.0.0.1")
		cli.start("server", "--data-dir", t.TempDir(), "--listen", addresses[index], "--cert-dir", directory, "--join", addresses[0])
	}
	cli.requireSuccess("init", "--nodes=3", "--shards=4")

	tlsConfig, err := security.LoadRoleConfig(caDirectory, security.RoleAdmin)
	require.NoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	defer httpClient.CloseIdleConnections()
	client := gateway.NewGatewayClient(httpClient, "https://"+addresses[2])
	readKey := func() error {
		_, err := client.Read(newContext(t), &gateway.ReadRequest{Keys: []string{"key"}})
		return err
	}
	require.NoError(t, readKey())

	var status string
	waitUntil(t, "status reports both expired certificates", func() bool {
		require.NoError(t, readKey(), "the gateway connection from before the expiry")
		status = cli.run("status").stdout
		return strings.Count(status, "blocked certificate") == 2
	})
	require.Contains(t, status, "renew node.crt")
	require.NotContains(t, status, "recover --lost")
	require.NotContains(t, status, "node remove")
	require.NoError(t, readKey(), "the gateway connection from before the expiry")
}
