package e2e

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/jobqueue"
)

func TestWaitsEndAtTheExpiryOfACertificateThatCannotBeReloaded(t *testing.T) {
	t.Parallel()
	caDirectory, ctx := t.TempDir(), newContext(t)
	cli := newCLI(t)
	cli.requireSuccess("cert", "ca", "--cert-dir", caDirectory)
	cli.requireSuccess("cert", "node", "--cert-dir", caDirectory, "127.0.0.1")
	cluster := startLocal(t, t.TempDir(), "--cert-dir", caDirectory)
	issueCertificate := func(lifetime string) (string, *tls.Config) {
		directory := t.TempDir()
		cli.requireSuccess("cert", "client", "--ca-dir", caDirectory, "--cert-dir", directory, "--lifetime", lifetime)
		config, err := security.LoadClientConfig(directory)
		require.NoError(t, err)
		return directory, config
	}
	startWatch := func(config *tls.Config) (*primakv.Client, <-chan error) {
		client, err := primakv.Open(ctx, primakv.Config{Endpoints: cluster.endpoints, TLS: config})
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		var watch *primakv.Watch
		require.NoError(t, client.View(ctx, func(txn *primakv.Txn) error {
			watch = txn.Watch([]byte("key"), []byte("key\x00"))
			return nil
		}))
		result := make(chan error, 1)
		go func() { result <- watch.Wait(ctx) }()
		return client, result
	}
	renewedDirectory, renewedConfig := issueCertificate("1h")
	cluster.cli.requireSuccess("put", "key", "first", "--cert-dir", renewedDirectory)

	directory, staticConfig := issueCertificate("15s")
	command := cluster.cli.start("watch", "--prefix", "key", "--cert-dir", directory)
	staticClient, staticResult := startWatch(staticConfig)
	var current atomic.Pointer[tls.Certificate]
	current.Store(&staticConfig.Certificates[0])
	reloadingConfig := staticConfig.Clone()
	reloadingConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return current.Load(), nil }
	_, reloadingResult := startWatch(reloadingConfig)
	command.waitForOutput("first")
	queue, err := jobqueue.New(jobqueue.Config{LeaseDuration: time.Minute})
	require.NoError(t, err)

	const cause = "the client's certificate expired at"
	_, claimErr := queue.WaitAndClaim(ctx, staticClient, "tenant", 1)
	updateErr := staticClient.Update(ctx, func(txn *primakv.Txn) error { return txn.Put([]byte("other"), nil) })
	for _, err := range []error{claimErr, <-staticResult, updateErr} {
		require.ErrorIs(t, err, primakv.ErrUnavailable)
		require.ErrorContains(t, err, cause)
	}
	require.NoError(t, ctx.Err())
	exit := command.wait()
	require.Equal(t, exitUnavailable, exit.exitCode, exit)
	require.Contains(t, exit.stderr, cause)

	current.Store(&renewedConfig.Certificates[0])
	cluster.cli.requireSuccess("put", "key", "second", "--cert-dir", renewedDirectory)
	require.NoError(t, <-reloadingResult)
}
