package security_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
)

func createNodeCertificate(t *testing.T, caDirectory, host string) (directory string) {
	directory = t.TempDir()
	require.NoError(t, security.CreateCertificate(security.CertificateConfig{
		CADirectory: caDirectory, OutputDirectory: directory, Role: security.RoleNode, Hosts: []string{host},
	}))
	return directory
}

// installCertificate overwrites the node's files in destination with those of role in source.
func installCertificate(t *testing.T, source string, role security.Role, destination string) {
	for from, to := range map[string]string{"ca.crt": "ca.crt", string(role) + ".crt": "node.crt", string(role) + ".key": "node.key"} {
		content, err := os.ReadFile(filepath.Join(source, from))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(destination, to), content, 0o600))
	}
}

func TestReloadAcceptsOnlyAUsableCertificate(t *testing.T) {
	ca := createDirectory(t, security.RoleAdmin)
	directory := createNodeCertificate(t, ca, "old.example")
	config, err := security.LoadServerConfig(directory)
	require.NoError(t, err)
	reloader := security.EnableReload(config, directory)
	config = config.Clone()
	// The node connects to itself, so it must present the certificate for host on both sides.
	requireCertificateFor := func(host string) {
		listening := config.Clone()
		listening.VerifyConnection = func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(host) }
		role, err := runHandshake(t, listening, config, host)
		require.NoError(t, err)
		require.Equal(t, security.RoleNode, role)
	}

	for _, test := range []struct {
		source   string
		role     security.Role
		expected string
	}{
		{createNodeCertificate(t, createDirectory(t), "new.example"), security.RoleNode, "unknown authority"},
		{createNodeCertificate(t, ca, "other.example"), security.RoleNode, "not new.example"},
		{ca, security.RoleAdmin, `has role "admin"`},
	} {
		installCertificate(t, test.source, test.role, directory)
		_, err := reloader.Reload("new.example")
		require.ErrorContains(t, err, test.expected)
		requireCertificateFor("old.example")
	}

	installCertificate(t, createNodeCertificate(t, ca, "new.example"), security.RoleNode, directory)
	certificate, err := reloader.Reload("new.example")
	require.NoError(t, err)
	require.Equal(t, []string{"new.example"}, certificate.DNSNames)
	requireCertificateFor("new.example")
}
