package server

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-connection-outlives-its-certificate.md.
func TestConnectionEndsWithItsNodeCertificate(t *testing.T) {
	t.Parallel()
	directory, peerDirectory, config := t.TempDir(), t.TempDir(), newConfig(t)
	require.NoError(t, security.CreateCA(directory))
	certificate := security.CertificateConfig{CADirectory: directory, Role: security.RoleNode, Hosts: []string{"127.0.0.1"}}
	require.NoError(t, security.CreateCertificate(certificate))
	var err error
	config.TLS, err = security.LoadServerConfig(directory)
	require.NoError(t, err)
	server := startServer(t, config)

	certificate.OutputDirectory, certificate.Lifetime = peerDirectory, 6*time.Second
	require.NoError(t, security.CreateCertificate(certificate))
	peerConfig, err := security.LoadRoleConfig(peerDirectory, security.RoleNode)
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", server.Address(), peerConfig)
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	requestHealth := func() error {
		if _, err := io.WriteString(connection, "HEAD /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"); err != nil {
			return err
		}
		response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodHead})
		if err != nil {
			return err
		}
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body.Close()
	}
	require.NoError(t, requestHealth())
	time.Sleep(time.Until(peerConfig.Certificates[0].Leaf.NotAfter.Add(2 * time.Second)))
	var violation error
	if requestHealth() == nil {
		violation = errors.New("the connection serves requests 2 s after the expiry of its certificate")
	}
	knownbug.Expect(t, violation)
}
