package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/security"
)

// closeAtCertificateExpiry ends the rights of a client or an administrator with its certificate chain. connection wraps s, and
// has finished its handshake. A node's connections stay: it blocks itself, and its peers then relay its report to the operator.
func (s *limitedSocket) closeAtCertificateExpiry(connection net.Conn) {
	secured, isSecured := connection.(*tls.Conn)
	if !isSecured {
		return
	}
	state := secured.ConnectionState()
	if role := security.RoleOf(&state); role == security.RoleNode || role == security.RoleNone {
		return
	}
	earliest := slices.MinFunc(state.VerifiedChains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.expiryTimer == nil && s.owner != nil {
		s.expiryTimer = time.AfterFunc(time.Until(earliest.NotAfter), func() { _ = s.Close() }) // Its owner sees the error.
	}
}

// expiredCertificateAlert is certificate_expired of RFC 8446.
const expiredCertificateAlert tls.AlertError = 45

// isExpiryFailure reports whether either side has ended a handshake because of the validity period of the other's chain.
// After the expiry of the CA, the dialing side does so first, and receives no alert.
func isExpiryFailure(err error) bool {
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok {
		return invalid.Reason == x509.Expired
	}
	// Package tls reports a received alert with an unexported type, which has the text of AlertError.
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Err.Error() == expiredCertificateAlert.Error()
}

// classifyCertificateRefusal adds rpc.ErrCertificateExpired to the error of a handshake that no later one with config can pass.
// The chains of config must have expired at now, because a node's clock can be corrected and its certificate renewed.
// GetClientCertificate may return a renewed certificate.
func classifyCertificateRefusal(err error, config *tls.Config, now time.Time) error {
	if !isExpiryFailure(err) || config == nil || config.GetClientCertificate != nil {
		return err
	}
	var latestExpiry time.Time
	for _, pair := range config.Certificates {
		expiry, hasExpired := security.FindPastExpiry(pair, config.RootCAs, now)
		if !hasExpired {
			return err
		}
		if expiry.After(latestExpiry) {
			latestExpiry = expiry
		}
	}
	if latestExpiry.IsZero() {
		return err
	}
	return fmt.Errorf("%w at %s: %w", rpc.ErrCertificateExpired, latestExpiry.Format(time.RFC3339), err)
}
