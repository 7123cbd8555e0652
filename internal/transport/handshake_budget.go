package transport

import (
	"crypto/tls"
	"errors"
	"slices"

	"golang.org/x/time/rate"
)

// clientProtocol is an ALPN name that no server selects. A Pool without priority offers it, so that a node
// recognizes such a connection before any cryptography.
const clientProtocol = "primakv-client"

// ErrHandshakeBudget ends a TLS handshake that LimitHandshakes refuses.
var ErrHandshakeBudget = errors.New("too many clients are connecting")

// LimitHandshakes makes a listener with config refuse the clients above perSecond, which then back off. A queue
// would instead spend the CPU on handshakes whose clients have timed out, and make other nodes wait behind them.
func LimitHandshakes(config *tls.Config, perSecond int) {
	limiter := rate.NewLimiter(rate.Limit(perSecond), max(perSecond/4, 1))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, clientProtocol) && !limiter.Allow() {
			return nil, ErrHandshakeBudget
		}
		return config, nil
	}
}
