package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
)

func TestHandshakeBudgetRefusesOnlyClients(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.CreateCA(directory))
	require.NoError(t, security.CreateCertificate(security.CertificateConfig{CADirectory: directory, Role: security.RoleNode, Hosts: []string{"127.0.0.1"}}))
	config, err := security.LoadServerConfig(directory)
	require.NoError(t, err)
	LimitHandshakes(config, 0) // Leaves a burst of one.
	server := startServer(t, config, "", echoKeys)

	require.Nil(t, startClient(t, config, nil).call(t, server.address, newRead(1, nil)).Error)
	startClient(t, config, nil).requireRefusal(t, server.address, "handshake")
	require.Contains(t, receive(t, server.warnings), ErrHandshakeBudget.Error())
	node := startClient(t, config, nil)
	node.config.HasPriority = true
	require.Nil(t, node.call(t, server.address, newRead(1, nil)).Error)
}
