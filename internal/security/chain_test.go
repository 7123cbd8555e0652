package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChainWithAnIntermediateCAIsAccepted(t *testing.T) {
	newCATemplate := func(name string) *x509.Certificate {
		template := newTemplate(pkix.Name{CommonName: name}, time.Hour)
		template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
		return template
	}
	directory, root, intermediate := t.TempDir(), newCATemplate("root"), newCATemplate("intermediate")
	rootKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	encodedRoot, err := x509.CreateCertificate(rand.Reader, root, root, rootKey.Public(), rootKey)
	require.NoError(t, err)
	require.NoError(t, createPEMFile(getCertificatePath(directory, caName), 0o600, "CERTIFICATE", encodedRoot))
	encodedIntermediate, intermediateKey, err := issueCertificate(intermediate, tls.Certificate{Leaf: root, PrivateKey: rootKey})
	require.NoError(t, err)
	leaf, err := newRoleTemplate(CertificateConfig{Role: RoleNode, Hosts: []string{"host1.example"}})
	require.NoError(t, err)
	encodedLeaf, leafKey, err := issueCertificate(leaf, tls.Certificate{Leaf: intermediate, PrivateKey: intermediateKey})
	require.NoError(t, err)
	require.NoError(t, writeKeyPair(directory, "node", encodedLeaf, leafKey))
	_, err = LoadServerConfig(directory)
	require.ErrorContains(t, err, "unknown authority")

	var chain []byte
	for _, encoded := range [][]byte{encodedLeaf, encodedIntermediate} {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	require.NoError(t, os.WriteFile(getCertificatePath(directory, "node"), chain, 0o600))
	config, err := LoadServerConfig(directory)
	require.NoError(t, err)
	_, err = EnableReload(config, directory).Reload("host1.example")
	require.NoError(t, err)

	config.ServerName, config.SessionTicketsDisabled = "host1.example", true
	clientSocket, serverSocket := net.Pipe()
	clientErrors, server := make(chan error, 1), tls.Server(serverSocket, config)
	go func() { clientErrors <- tls.Client(clientSocket, config).Handshake() }()
	require.NoError(t, server.Handshake())
	require.NoError(t, <-clientErrors)
	require.Equal(t, RoleNode, RoleOf(new(server.ConnectionState())))
}
