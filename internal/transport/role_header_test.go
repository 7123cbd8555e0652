package transport

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
)

func newRequestWithRole(path string, role security.Role) *http.Request {
	request := httptest.NewRequest(http.MethodGet, path, nil)
	certificate := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{string(role)}}}
	request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}, VerifiedChains: [][]*x509.Certificate{{certificate}}}
	request.Header.Set(priorityHeader, "true")
	request.Header.Set(sharingHeader, "true")
	return request
}

func TestOnlyNodesAndAdministratorsUseTheReservedConnections(t *testing.T) {
	limiter := NewConnectionLimiter(nil)
	for limiter.limit = 4; limiter.busy.Len() < limiter.limit; {
		limiter.busy.PushBack(nil)
	}
	require.NoError(t, limiter.CheckRequest(newRequestWithRole(Path, security.RoleNode)))
	require.NoError(t, limiter.CheckRequest(newRequestWithRole(Path, security.RoleAdmin)))
	require.ErrorIs(t, limiter.CheckRequest(newRequestWithRole(Path, security.RoleClient)), ErrTooManyConnections)
	require.ErrorIs(t, limiter.CheckRequest(newRequestWithRole(Path, security.RoleNone)), ErrTooManyConnections)
	require.ErrorIs(t, limiter.CheckRequest(newRequestWithRole("/gateway", security.RoleAdmin)), ErrTooManyConnections)
}

func TestOnlyNodesAreExemptFromTheBudgetsOfClients(t *testing.T) {
	for _, role := range []security.Role{security.RoleNode, security.RoleAdmin, security.RoleClient} {
		require.Equal(t, role == security.RoleNode, isServingPeer(newRequestWithRole(Path, role), role), "role %q", role)
	}
}
