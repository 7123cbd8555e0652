package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
)

// Reloader replaces the certificate and key of a running node. It is safe for concurrent use.
type Reloader struct {
	directory string
	roots     *x509.CertPool
	current   atomic.Pointer[tls.Certificate]
}

// EnableReload makes config and its later clones present the certificate of the returned Reloader.
// config must be an unused result of LoadServerConfig(directory).
func EnableReload(config *tls.Config, directory string) *Reloader {
	r := &Reloader{directory: directory, roots: config.RootCAs}
	r.current.Store(&config.Certificates[0])
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return r.current.Load(), nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return r.current.Load(), nil }
	return r
}

// Reload reads node.crt and node.key for later handshakes, and returns the new certificate. It must
// be valid for host under the CAs that the node already trusts: ca.crt is not read again. After an
// error, the previous certificate stays in use.
func (r *Reloader) Reload(host string) (*x509.Certificate, error) {
	pair, err := loadRoleKeyPair(r.directory, RoleNode, r.roots)
	if err != nil {
		return nil, err
	}
	if err := verifyChain(pair, x509.VerifyOptions{Roots: r.roots, DNSName: host}); err != nil {
		return nil, fmt.Errorf("verify %s for host %s: %w", getCertificatePath(r.directory, string(RoleNode)), host, err)
	}
	r.current.Store(&pair)
	return pair.Leaf, nil
}
