package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/security"
)

func TestCertificateRefusalIsPermanentOnlyIfBothClocksAgreeAndNoReloadIsPossible(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.CreateCA(directory))
	require.NoError(t, security.CreateCertificate(security.CertificateConfig{
		Role: security.RoleClient, Lifetime: time.Hour, CADirectory: directory, OutputDirectory: directory,
	}))
	static, err := security.LoadClientConfig(directory)
	require.NoError(t, err)
	reloading := static.Clone()
	reloading.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &static.Certificates[0], nil }
	alert, afterExpiry := &net.OpError{Op: "remote error", Err: expiredCertificateAlert}, time.Now().Add(2*time.Hour)
	for name, testCase := range map[string]struct {
		cause       error
		config      *tls.Config
		now         time.Time
		isPermanent bool
	}{
		"expired":                     {alert, static, afterExpiry, true},
		"the node's clock is ahead":   {alert, static, time.Now(), false},
		"the client's clock is ahead": {&net.OpError{Op: "read", Err: io.EOF}, static, afterExpiry, false},
		"GetClientCertificate":        {alert, reloading, afterExpiry, false},
	} {
		err := classifyCertificateRefusal(testCase.cause, testCase.config, testCase.now)
		require.ErrorIs(t, err, testCase.cause, name)
		require.Equal(t, testCase.isPermanent, errors.Is(err, rpc.ErrCertificateExpired), name)
	}
}

func TestRefusalOfAnExpiredNodeIsPermanentOnlyIfTheClientHasExpiredToo(t *testing.T) {
	serverTLS, byRole := createTLSConfigs(t)
	address := startServer(t, serverTLS, "", echoKeys).address
	// The handshake fails as after the expiry of the CA, before the node has seen the client's certificate.
	afterExpiry := time.Now().AddDate(20, 0, 0)
	clientTLS := byRole[security.RoleClient]
	clientTLS.Time = func() time.Time { return afterExpiry }
	client := startClient(t, clientTLS, nil)
	client.SendRequest(address, newRead(1, nil))
	cause := receive(t, client.disconnects)
	require.ErrorContains(t, cause, "certificate has expired")
	require.NotErrorIs(t, cause, rpc.ErrCertificateExpired)
	require.ErrorIs(t, classifyCertificateRefusal(cause, clientTLS, afterExpiry), rpc.ErrCertificateExpired)
}
