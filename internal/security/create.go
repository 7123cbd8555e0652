package security

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"regexp"
	"time"
)

const (
	caLifetime = 10 * 365 * 24 * time.Hour
	// DefaultLifetime is the default of CertificateConfig.Lifetime.
	DefaultLifetime = 5 * 365 * 24 * time.Hour
	// clockSkewAllowance makes a new certificate valid on machines whose clocks are behind.
	clockSkewAllowance = time.Hour
)

// ErrInvalidHost reports an unusable element of CertificateConfig.Hosts.
var ErrInvalidHost = errors.New("invalid host")

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// CreateCA writes ca.crt and ca.key to directory, which it creates if needed. If either file
// exists, it changes nothing and returns an error that matches fs.ErrExist.
func CreateCA(directory string) error {
	template := newTemplate(pkix.Name{CommonName: "PrimaKV CA"}, caLifetime)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return fmt.Errorf("generate CA key: %w", err)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("sign CA certificate: %w", err)
	}
	return writeKeyPair(directory, caName, certificate, key)
}

// CertificateConfig describes a certificate to create.
type CertificateConfig struct {
	// CADirectory holds ca.crt and ca.key.
	CADirectory string
	// OutputDirectory defaults to CADirectory, and is created if needed.
	OutputDirectory string
	Role            Role
	// Hosts are the DNS names and IP addresses, without ports, under which a node is reached.
	// RoleNode needs at least one, and the other roles take none.
	Hosts []string
	// Lifetime is shortened to that of the CA, with which the certificate would stop being valid anyway.
	Lifetime time.Duration
}

// CreateCertificate writes ROLE.crt, ROLE.key and a copy of ca.crt to config.OutputDirectory. If
// one of the first two exists, it returns an error that matches fs.ErrExist.
func CreateCertificate(config CertificateConfig) error {
	template, err := newRoleTemplate(config)
	if err != nil {
		return err
	}
	ca, err := loadKeyPair(config.CADirectory, caName)
	if err != nil {
		return err
	}
	if caExpiry := ca.Leaf.NotAfter; time.Now().After(caExpiry) {
		return fmt.Errorf("%s expired at %s: create a new CA", getCertificatePath(config.CADirectory, caName), caExpiry.Format(time.RFC3339))
	} else if template.NotAfter.After(caExpiry) {
		template.NotAfter = caExpiry
	}
	certificate, key, err := issueCertificate(template, ca)
	if err != nil {
		return fmt.Errorf("issue %s certificate: %w", config.Role, err)
	}
	directory := cmp.Or(config.OutputDirectory, config.CADirectory)
	if err := installCA(directory, ca.Leaf); err != nil {
		return err
	}
	return writeKeyPair(directory, string(config.Role), certificate, key)
}

func issueCertificate(template *x509.Certificate, ca tls.Certificate) ([]byte, crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	return certificate, key, err
}

// newTemplate leaves the serial number for x509.CreateCertificate to draw at random.
func newTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func newRoleTemplate(config CertificateConfig) (*x509.Certificate, error) {
	switch {
	case !config.Role.isValid():
		return nil, fmt.Errorf("role is %q, expected node, admin or client", config.Role)
	case config.Role == RoleNode && len(config.Hosts) == 0:
		return nil, errors.New("a node certificate needs at least one host")
	case config.Role != RoleNode && len(config.Hosts) > 0:
		return nil, fmt.Errorf("role %s takes no hosts, but has %q", config.Role, config.Hosts)
	case config.Lifetime < 0:
		return nil, fmt.Errorf("lifetime is %v, expected a positive duration", config.Lifetime)
	}
	subject := pkix.Name{CommonName: "PrimaKV " + string(config.Role), OrganizationalUnit: []string{string(config.Role)}}
	template := newTemplate(subject, cmp.Or(config.Lifetime, DefaultLifetime))
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if config.Role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range config.Hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("%w %q, expected a DNS name or an IP address without a port", ErrInvalidHost, host)
		}
	}
	return template, nil
}
