package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMutualTLS(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	getPath := func(name string) string { return filepath.Join(root, name) }
	cli := newCLI(t)
	cli.requireSuccess("cert", "ca", "--cert-dir", getPath("ca"))
	cli.requireFailure(exitFailure, "exist", "cert", "ca", "--cert-dir", getPath("ca"))
	cli.requireSuccess("cert", "node", "--ca-dir", getPath("ca"), "--cert-dir", getPath("node"), "127.0.0.1")
	for _, role := range []string{"admin", "client"} {
		cli.requireSuccess("cert", role, "--ca-dir", getPath("ca"), "--cert-dir", getPath(role))
	}
	cli.requireSuccess("cert", "ca", "--cert-dir", getPath("foreign"))
	cli.requireSuccess("cert", "admin", "--cert-dir", getPath("foreign"))

	cli = startLocal(t, t.TempDir(), "--cert-dir", getPath("node")).cli
	cli.requireSuccess("put", "key", "value", "--cert-dir", getPath("client"))
	require.Equal(t, "value", cli.withVariable("PRIMAKV_CERT_DIR", getPath("admin")).requireSuccess("get", "key"))
	require.Contains(t, cli.requireSuccess("status", "--cert-dir", getPath("admin")), "is healthy")

	cli.requireFailure(exitFailure, "certificate", "node", "drain", "1", "--cert-dir", getPath("client"))
	cli.requireFailure(exitUnavailable, "certificate", "get", "key", "--cert-dir", getPath("foreign"))
	require.Contains(t, cli.requireFailure(exitUnavailable, "HTTPS server", "get", "key").stderr, "--cert-dir")
}
