package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"time"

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
