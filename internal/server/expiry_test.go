package server

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
)

func TestConnectionEndsWithItsClientCertificate(t *testing.T) {
	t.Parallel()
	directory, config := t.TempDir(), newConfig(t)
	require.NoError(t, security.CreateCA(directory))
	require.NoError(t, security.CreateCertificate(security.CertificateConfig{CADirectory: directory, Role: security.RoleNode, Hosts: []string{"127.0.0.1"}}))
	var err error
	config.TLS, err = security.LoadServerConfig(directory)
	require.NoError(t, err)
	server := startServer(t, config)

	require.NoError(t, security.CreateCertificate(security.CertificateConfig{CADirectory: directory, Role: security.RoleClient, Lifetime: 6 * time.Second}))
	clientConfig, err := security.LoadRoleConfig(directory, security.RoleClient)
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", server.Address(), clientConfig)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(httpIdleTimeout/4)))
	_, err = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "200 OK")
	require.False(t, time.Now().Before(clientConfig.Certificates[0].Leaf.NotAfter))
}
