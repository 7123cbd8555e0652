package clusterstatus

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// Only node a:1 reports. It has restarted, so it has no connection from before the expiry.
func TestNodeWhoseHandshakeShowsAnExpiredCertificateNeedsARenewal(t *testing.T) {
	const renewal = "renew node.crt and send the node SIGHUP, or restart it if ca.crt changes too"
	newHandshakeError := func(cause error) error {
		return errors.New("unavailable: handshake: " + (&tls.CertificateVerificationError{Err: cause}).Error())
	}
	errExpired := newHandshakeError(x509.CertificateInvalidError{Reason: x509.Expired, Detail: "current time is after the expiry"})
	errUnknownCA, errRefused := newHandshakeError(x509.UnknownAuthorityError{}), errors.New("connection refused")
	listActions := func(errorsByAddress map[string]error) (actions []string) {
		clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1"}}, 1)
		clusterMap.Groups[0].NodeIds, clusterMap.Groups[1].NodeIds = []uint32{1, 2, 3}, []uint32{1, 2, 3}
		for _, problem := range AssembleWithErrors(clusterMap, []*wire.NodeReport{{NodeId: 1}}, errorsByAddress).Problems {
			actions = append(actions, problem.Action)
		}
		return actions
	}

	actions := listActions(map[string]error{"b:1": errExpired, "c:1": errExpired, "d:1": errExpired})
	require.Equal(t, []string{"on b:1, c:1, " + renewal, renewal, renewal, renewal}, actions)

	actions = listActions(map[string]error{"b:1": errExpired, "c:1": errRefused, "d:1": errRefused})
	require.Equal(t, []string{"on b:1, " + renewal, renewal}, actions[:2])
	require.Contains(t, actions[2], "primakv node remove c:1")

	actions = listActions(map[string]error{"b:1": errRefused, "c:1": errRefused, "d:1": errExpired})
	require.Equal(t, "start b:1, c:1; if that is impossible, first, on d:1, "+renewal, actions[0])

	actions = listActions(map[string]error{"b:1": errUnknownCA, "c:1": errRefused, "d:1": errRefused})
	require.Contains(t, actions[0], "primakv recover --lost b:1,c:1,d:1")
}
