package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// createCAWithLifetime returns the directory of a new CA, and a configuration for a node certificate from it.
func createCAWithLifetime(t *testing.T, lifetime time.Duration) (string, CertificateConfig) {
	directory, template := t.TempDir(), newTemplate(pkix.Name{CommonName: "test"}, lifetime)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	require.NoError(t, writeKeyPair(directory, caName, encoded, key))
	return directory, CertificateConfig{CADirectory: directory, Role: RoleNode, Hosts: []string{"host1.example"}}
}

func TestCertificateDoesNotOutliveItsCA(t *testing.T) {
	directory, config := createCAWithLifetime(t, time.Hour)
	require.NoError(t, CreateCertificate(config))
	ca, err := loadKeyPair(directory, caName)
	require.NoError(t, err)
	node, err := loadKeyPair(directory, string(RoleNode))
	require.NoError(t, err)
	require.Equal(t, ca.Leaf.NotAfter, node.Leaf.NotAfter)

	_, config = createCAWithLifetime(t, -time.Minute)
	require.ErrorContains(t, CreateCertificate(config), "ca.crt expired at")
}

func TestValidityCheckFailsOnceCertificateOrCAExpires(t *testing.T) {
	for name, lifetimes := range map[string]struct{ ca, node time.Duration }{"certificate": {3 * time.Hour, time.Hour}, "CA": {time.Hour, 3 * time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			directory, config := createCAWithLifetime(t, lifetimes.ca)
			config.Lifetime = lifetimes.node
			template, err := newRoleTemplate(config)
			require.NoError(t, err)
			ca, err := loadKeyPair(directory, caName)
			require.NoError(t, err)
			encoded, key, err := issueCertificate(template, ca)
			require.NoError(t, err)
			require.NoError(t, writeKeyPair(directory, string(RoleNode), encoded, key))
			tlsConfig, err := LoadServerConfig(directory)
			require.NoError(t, err)
			checkValidity := NewValidityCheck(tlsConfig)
			require.NoError(t, checkValidity(), name)
			_, hasExpired := FindPastExpiry(tlsConfig.Certificates[0], tlsConfig.RootCAs, time.Now())
			require.False(t, hasExpired, name)
			time.Sleep(2 * time.Hour)
			expiry, hasExpired := FindPastExpiry(tlsConfig.Certificates[0], tlsConfig.RootCAs, time.Now())
			require.True(t, hasExpired, name)
			require.Equal(t, time.Hour, time.Since(expiry), name)
			require.ErrorContains(t, checkValidity(), "expired", name)
		})
	}
}
