package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"golang.org/x/time/rate"
)

// validityCheckInterval bounds the cost of verifying signatures.
const validityCheckInterval = time.Second

// NewValidityCheck returns a function that fails while a peer would refuse the certificate that config presents,
// as after the expiry of that certificate or of its CA. config is a result of LoadServerConfig, with or
// without EnableReload. The function is not safe for concurrent use.
func NewValidityCheck(config *tls.Config) func() error {
	var err error
	limiter := rate.Sometimes{Interval: validityCheckInterval}
	return func() error {
		limiter.Do(func() {
			if err = verifyOwnCertificate(config); err != nil {
				err = fmt.Errorf("node.crt or its CA is not valid: %w", err)
			}
		})
		return err
	}
}

func verifyOwnCertificate(config *tls.Config) error {
	pair, err := getOwnKeyPair(config)
	if err != nil {
		return err
	}
	return verifyChain(*pair, x509.VerifyOptions{Roots: config.RootCAs})
}

func getOwnKeyPair(config *tls.Config) (*tls.Certificate, error) {
	if config.GetCertificate == nil {
		return &config.Certificates[0], nil
	}
	return config.GetCertificate(nil)
}
