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

// classifyCertificateRefusal adds rpc.ErrCertificateExpired to the error of a handshake that no later one with config can pass.
// The peer and now must agree on the expiry, because one wrong clock is temporary. GetClientCertificate may return a renewed certificate.
func classifyCertificateRefusal(err error, config *tls.Config, now time.Time) error {
	// Package tls reports a received alert with an unexported type, which has the text of AlertError.
	alert, ok := errors.AsType[*net.OpError](err)
	if !ok || alert.Err.Error() != expiredCertificateAlert.Error() || config == nil || config.GetClientCertificate != nil {
		return err
	}
	var expiry time.Time // The latest of config.Certificates.
	for _, pair := range config.Certificates {
		if len(pair.Certificate) == 0 {
			continue
		}
		if leaf, parseErr := x509.ParseCertificate(pair.Certificate[0]); parseErr == nil && leaf.NotAfter.After(expiry) {
			expiry = leaf.NotAfter
		}
	}
	if expiry.IsZero() || !now.After(expiry) {
		return err
	}
	return fmt.Errorf("%w at %s: %w", rpc.ErrCertificateExpired, expiry.Format(time.RFC3339), err)
}
