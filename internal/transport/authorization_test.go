package transport

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/internal/wire"
)

func createTLSConfigs(t *testing.T) (server *tls.Config, byRole map[security.Role]*tls.Config) {
	directory := t.TempDir()
	require.NoError(t, security.CreateCA(directory))
	byRole = map[security.Role]*tls.Config{}
	for role, hosts := range map[security.Role][]string{security.RoleNode: {"127.0.0.1"}, security.RoleAdmin: nil, security.RoleClient: nil} {
		require.NoError(t, security.CreateCertificate(security.CertificateConfig{CADirectory: directory, Role: role, Hosts: hosts}))
		config, err := security.LoadRoleConfig(directory, role)
		require.NoError(t, err)
		byRole[role] = config
	}
	server, err := security.LoadServerConfig(directory)
	require.NoError(t, err)
	return server, byRole
}

func TestRolesAreEnforced(t *testing.T) {
	serverTLS, byRole := createTLSConfigs(t)
	newTimestampRequest := func(above uint64) *wire.Request {
		return &wire.Request{Id: 1, Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1, Above: above}}}
	}
	for name, test := range map[string]struct {
		serverTLS, clientTLS *tls.Config
		expectedAdminCode    wire.ErrorCode
		isRaftAllowed        bool
	}{
		"no TLS": {isRaftAllowed: true},
		"node":   {serverTLS: serverTLS, clientTLS: serverTLS, isRaftAllowed: true},
		"admin":  {serverTLS: serverTLS, clientTLS: byRole[security.RoleAdmin]},
		"client": {serverTLS: serverTLS, clientTLS: byRole[security.RoleClient], expectedAdminCode: wire.ErrorCode_PERMISSION_DENIED},
	} {
		t.Run(name, func(t *testing.T) {
			frames := make(chan *wire.Frame, 10)
			server := startServer(t, test.serverTLS, "", func(frame *wire.Frame, responder rpc.Responder) {
				frames <- frame
				echoKeys(frame, responder)
			})
			client := startClient(t, test.clientTLS, nil)
			for _, request := range []*wire.Request{newRead(1, nil), newTimestampRequest(0), markRelayed(newRead(1, nil))} {
				require.Nil(t, client.call(t, server.address, request).Error)
				receive(t, frames)
			}
			admin := &wire.Request{Id: 1, Body: &wire.Request_Admin{Admin: &wire.AdminRequest{}}}
			settlement := &wire.Request{Id: 1, Body: &wire.Request_Settlement{Settlement: &wire.SettlementRequest{Generation: 1}}}
			for _, request := range []*wire.Request{admin, settlement, newTimestampRequest(256), markRelayed(admin), markRelayed(newTimestampRequest(256))} {
				failure := client.call(t, server.address, request).Error
				require.Equal(t, test.expectedAdminCode, failure.GetCode())
				if failure == nil {
					receive(t, frames)
				}
			}

			client.SendRaft(server.address, &wire.RaftMessage{})
			if test.isRaftAllowed {
				require.Len(t, receive(t, frames).RaftMessages, 1)
			} else {
				require.Contains(t, receive(t, server.warnings), "Raft messages need a node certificate")
				require.Error(t, receive(t, client.disconnects))
			}
			require.Empty(t, frames)
		})
	}
}

func markRelayed(request *wire.Request) *wire.Request {
	relayed := request.CloneVT()
	relayed.Relay = true
	return relayed
}

func TestConnectionWithoutACertificateIsRefused(t *testing.T) {
	serverTLS, _ := createTLSConfigs(t)
	serverTLS.ClientAuth = tls.VerifyClientCertIfGiven
	server := startServer(t, serverTLS, "", echoKeys)
	startClient(t, &tls.Config{RootCAs: serverTLS.RootCAs}, nil).requireRefusal(t, server.address, "no verified node, admin or client certificate")
	startClient(t, nil, nil).requireRefusal(t, server.address, "handshake")
}
