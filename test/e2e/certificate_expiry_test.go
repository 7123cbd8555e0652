package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/slowtest"
)

func TestNodeWithExpiredCertificateLeadsNothingUntilRenewal(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	caDirectory := t.TempDir()
	addresses := []string{findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)}
	cli := newCLI(t).withEndpoints(addresses...).withVariable("PRIMAKV_CERT_DIR", caDirectory)
	cli.requireSuccess("cert", "ca")
	cli.requireSuccess("cert", "admin")
	issueCertificate := func(lifetime string) (directory string) {
		directory = t.TempDir()
		cli.requireSuccess("cert", "node", "--ca-dir", caDirectory, "--cert-dir", directory, "--lifetime", lifetime, "127.0.0.1")
		return directory
	}
	var server *process
	var certificateDirectory string
	for _, address := range addresses {
		certificateDirectory = issueCertificate("1h")
		server = cli.start("server", "--data-dir", t.TempDir(), "--listen", address, "--cert-dir", certificateDirectory, "--join", addresses[0])
	}
	cli.requireSuccess("init", "--nodes=3", "--shards=6")
	replaceCertificate := func(lifetime string) {
		source := issueCertificate(lifetime)
		for _, name := range []string{"node.crt", "node.key"} {
			require.NoError(t, os.Rename(filepath.Join(source, name), filepath.Join(certificateDirectory, name)))
		}
		require.NoError(t, server.Signal(syscall.SIGHUP))
	}

	replaceCertificate("6s")
	server.waitForOutput("reloaded the TLS certificate")
	leadsNothing := regexp.MustCompile(regexp.QuoteMeta(addresses[2]) + ` +- +live, blocked certificate +6 +0 `)
	var status string
	waitUntil(t, "the node leads nothing", func() bool {
		status = cli.run("status").stdout
		return leadsNothing.MatchString(status)
	})
	require.Contains(t, status, "certificate has expired")
	require.Contains(t, status, "renew node.crt")
	for index := range 6 {
		cli.requireSuccess("put", fmt.Sprint("key", index), "value")
	}

	replaceCertificate("1h")
	waitUntil(t, "the cluster is healthy", func() bool { return strings.Contains(cli.run("status").stdout, "is healthy") })
}
