package transport

import (
	"context"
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

// getPeerExpiry returns the earliest expiry in the verified chain of the peer, or false if connection has none.
func getPeerExpiry(connection net.Conn) (time.Time, bool) {
	secured, isSecured := connection.(*tls.Conn)
	if !isSecured {
		return time.Time{}, false
	}
	chains := secured.ConnectionState().VerifiedChains
	if len(chains) == 0 {
		return time.Time{}, false
	}
	return slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, true
}

// closeAtCertificateExpiry ends the rights of the peer with its certificate chain. connection wraps s, and has finished its handshake.
func (s *limitedSocket) closeAtCertificateExpiry(connection net.Conn) {
	expiry, hasExpiry := getPeerExpiry(connection)
	if !hasExpiry {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.expiryTimer == nil && s.owner != nil {
		s.expiryTimer = time.AfterFunc(time.Until(expiry), func() { _ = s.Close() }) // Its owner sees the error.
	}
}

// abortAtCertificateExpiry does the same for socket, which c has dialed: the peer may send its own requests on it.
func (c *connection) abortAtCertificateExpiry(socket net.Conn) {
	if expiry, hasExpiry := getPeerExpiry(socket); hasExpiry {
		timer := time.AfterFunc(time.Until(expiry), func() { c.abort(errPeerCertificateExpired) })
		context.AfterFunc(c.ctx, func() { timer.Stop() })
	}
}

var errPeerCertificateExpired = errors.New("the certificate with which the node accepted the connection has expired")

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
