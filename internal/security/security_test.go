package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
)

var allRoles = []security.Role{security.RoleNode, security.RoleAdmin, security.RoleClient}

func createDirectory(t *testing.T, roles ...security.Role) string {
	directory := filepath.Join(t.TempDir(), "certificates")
	require.NoError(t, security.CreateCA(directory))
	for _, role := range roles {
		config := security.CertificateConfig{CADirectory: directory, Role: role}
		if role == security.RoleNode {
			config.Hosts = []string{"host1.example", "127.0.0.1"}
		}
		require.NoError(t, security.CreateCertificate(config))
	}
	return directory
}

func loadConfig(t *testing.T, directory string, role security.Role) *tls.Config {
	config, err := security.LoadRoleConfig(directory, role)
	require.NoError(t, err)
	return config
}

// runHandshake connects over loopback and returns the role that the server sees.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config, host string) (security.Role, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()

	clientConfig = clientConfig.Clone()
	clientConfig.ServerName = host
	clientErr := make(chan error, 1)
	go func() { clientErr <- tls.Client(clientSocket, clientConfig).Handshake() }()
	server := tls.Server(serverSocket, serverConfig)
	err = errors.Join(server.Handshake(), <-clientErr)
	state := server.ConnectionState()
	return security.RoleOf(&state), err
}

func TestServerSeesEachRole(t *testing.T) {
	directory := createDirectory(t, allRoles...)
	serverConfig, err := security.LoadServerConfig(directory)
	require.NoError(t, err)
	for _, expected := range allRoles {
		for _, host := range []string{"host1.example", "127.0.0.1"} {
			role, err := runHandshake(t, serverConfig, loadConfig(t, directory, expected), host)
			require.NoError(t, err)
			require.Equal(t, expected, role)
		}
	}
	role, err := runHandshake(t, serverConfig, serverConfig, "127.0.0.1")
	require.NoError(t, err)
	require.Equal(t, security.RoleNode, role)
}

func TestInvalidHandshakesAreRefused(t *testing.T) {
	directory := createDirectory(t, allRoles...)
	serverConfig, err := security.LoadServerConfig(directory)
	require.NoError(t, err)
	client := loadConfig(t, directory, security.RoleClient)
	foreign := loadConfig(t, createDirectory(t, security.RoleAdmin), security.RoleAdmin)

	for _, test := range []struct {
		server, client *tls.Config
		host, expected string
	}{
		{serverConfig, client, "host2.example", "not host2.example"},
		{serverConfig, &tls.Config{RootCAs: client.RootCAs}, "127.0.0.1", "didn't provide a certificate"},
		{serverConfig, &tls.Config{RootCAs: client.RootCAs, Certificates: foreign.Certificates}, "127.0.0.1", "unknown authority"},
		{serverConfig, &tls.Config{RootCAs: client.RootCAs, Certificates: client.Certificates, MaxVersion: tls.VersionTLS12}, "127.0.0.1", "unsupported versions"},
		{client, client, "127.0.0.1", "failed to verify certificate"},
	} {
		_, err := runHandshake(t, test.server, test.client, test.host)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestUnverifiedCertificateHasNoRole(t *testing.T) {
	leaf := loadConfig(t, createDirectory(t, security.RoleAdmin), security.RoleAdmin).Certificates[0].Leaf
	require.Equal(t, security.RoleNone, security.RoleOf(nil))
	require.Equal(t, security.RoleNone, security.RoleOf(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}))
	require.Equal(t, security.RoleNone, security.RoleOf(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{}}}}))
}

func TestKeysArePrivateAndNeverOverwritten(t *testing.T) {
	directory := createDirectory(t, security.RoleClient)
	for _, name := range []string{"ca.key", "client.key"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
	}
	before := loadConfig(t, directory, security.RoleClient)
	config := security.CertificateConfig{CADirectory: directory, Role: security.RoleClient}
	require.ErrorIs(t, security.CreateCA(directory), fs.ErrExist)
	require.ErrorIs(t, security.CreateCertificate(config), fs.ErrExist)
	require.Equal(t, before.Certificates, loadConfig(t, directory, security.RoleClient).Certificates)

	require.NoError(t, os.Remove(filepath.Join(directory, "client.key")))
	require.ErrorIs(t, security.CreateCertificate(config), fs.ErrExist)
	require.NoFileExists(t, filepath.Join(directory, "client.key"))
}

func TestOutputDirectoryGetsTheCACertificateButNotItsKey(t *testing.T) {
	config := security.CertificateConfig{CADirectory: createDirectory(t), OutputDirectory: t.TempDir(), Role: security.RoleClient}
	require.NoError(t, security.CreateCertificate(config))
	require.NoFileExists(t, filepath.Join(config.OutputDirectory, "ca.key"))
	_, err := security.LoadClientConfig(config.OutputDirectory)
	require.NoError(t, err)

	config.CADirectory, config.Role = createDirectory(t), security.RoleAdmin
	require.ErrorContains(t, security.CreateCertificate(config), "belongs to another CA")
}

func TestLoadClientConfigPrefersAdmin(t *testing.T) {
	config, err := security.LoadClientConfig(createDirectory(t, allRoles...))
	require.NoError(t, err)
	require.Equal(t, []string{"admin"}, config.Certificates[0].Leaf.Subject.OrganizationalUnit)
}

func TestFilesSavedOnWindowsAreLoaded(t *testing.T) {
	directory := createDirectory(t, allRoles...)
	for _, name := range []string{"ca.crt", "admin.crt", "admin.key"} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	}
	config, err := security.LoadClientConfig(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"admin"}, config.Certificates[0].Leaf.Subject.OrganizationalUnit)
}

func TestInvalidCertificateConfigsAreRefused(t *testing.T) {
	directory := createDirectory(t)
	for expected, config := range map[string]security.CertificateConfig{
		"expected node, admin or client": {CADirectory: directory, Role: "root"},
		"at least one host":              {CADirectory: directory, Role: security.RoleNode},
		"without a port":                 {CADirectory: directory, Role: security.RoleNode, Hosts: []string{"host1:7400"}},
		"takes no hosts":                 {CADirectory: directory, Role: security.RoleClient, Hosts: []string{"host1"}},
		"positive duration":              {CADirectory: directory, Role: security.RoleClient, Lifetime: -time.Hour},
		"load ca.crt and ca.key":         {CADirectory: t.TempDir(), Role: security.RoleClient},
	} {
		require.ErrorContains(t, security.CreateCertificate(config), expected)
	}
}

func TestInvalidDirectoriesAreRefused(t *testing.T) {
	directory := createDirectory(t)
	_, err := security.LoadClientConfig(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, security.CreateCertificate(security.CertificateConfig{CADirectory: directory, Role: security.RoleClient, Lifetime: time.Nanosecond}))
	_, err = security.LoadClientConfig(directory)
	require.ErrorContains(t, err, "expired")

	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Rename(filepath.Join(directory, "client"+extension), filepath.Join(directory, "node"+extension)))
	}
	_, err = security.LoadServerConfig(directory)
	require.ErrorContains(t, err, `has role "client", expected "node": the role is the subject's only organizational unit (OU), and its units are ["client"]`)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), []byte("not PEM"), 0o644))
	_, err = security.LoadServerConfig(directory)
	require.ErrorContains(t, err, "no PEM certificate")
}
