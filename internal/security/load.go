package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// LoadServerConfig returns a node's configuration from ca.crt, node.crt and node.key in directory.
// It serves both for the node's listener and for its connections to other nodes.
func LoadServerConfig(directory string) (*tls.Config, error) {
	config, err := LoadRoleConfig(directory, RoleNode)
	if err != nil {
		return nil, err
	}
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, config.RootCAs
	return config, nil
}

// LoadClientConfig returns the configuration for connecting to nodes with the first certificate
// that directory holds among admin.crt, node.crt and client.crt.
func LoadClientConfig(directory string) (*tls.Config, error) {
	for _, role := range []Role{RoleAdmin, RoleNode, RoleClient} {
		if _, err := os.Stat(getCertificatePath(directory, string(role))); !errors.Is(err, fs.ErrNotExist) {
			return LoadRoleConfig(directory, role)
		}
	}
	return nil, fmt.Errorf("load admin.crt, node.crt or client.crt from %s: %w", directory, fs.ErrNotExist)
}

// LoadRoleConfig returns the configuration for connecting to nodes with the certificate of role.
// It checks that certificate against ca.crt, which gives a clearer error than a failed handshake.
func LoadRoleConfig(directory string, role Role) (*tls.Config, error) {
	roots, err := loadCAs(directory)
	if err != nil {
		return nil, err
	}
	pair, err := loadRoleKeyPair(directory, role, roots)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}, RootCAs: roots}, nil
}

// loadRoleKeyPair checks that the certificate has role and is valid under roots.
func loadRoleKeyPair(directory string, role Role, roots *x509.CertPool) (tls.Certificate, error) {
	pair, err := loadKeyPair(directory, string(role))
	if err != nil {
		return pair, err
	}
	path := getCertificatePath(directory, string(role))
	if actual := parseRole(pair.Leaf); actual != role {
		return pair, fmt.Errorf("%s has role %q, expected %q: the role is the subject's only organizational unit (OU), and its units are %q",
			path, actual, role, pair.Leaf.Subject.OrganizationalUnit)
	}
	if err := verifyChain(pair, x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return pair, fmt.Errorf("verify %s against ca.crt: %w", path, err)
	}
	return pair, nil
}

// verifyChain verifies the leaf of pair, with the certificates that follow it as intermediate CAs.
func verifyChain(pair tls.Certificate, options x509.VerifyOptions) error {
	options.Intermediates = x509.NewCertPool()
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	_, err := pair.Leaf.Verify(options)
	return err
}
