package transport

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/dialfault"
)

func TestDialSurvivesASlowLookupAndAnUnresponsiveFirstAddress(t *testing.T) {
	t.Parallel()
	server, client := startServer(t, nil, "", echoKeys), startClient(t, nil, nil)
	_, port, err := net.SplitHostPort(server.address)
	require.NoError(t, err)
	stop, err := dialfault.DropSYNs(netip.MustParseAddrPort("127.0.0.2:" + port))
	require.NoError(t, err)
	defer stop()
	resolver, address := dialfault.Resolver{Delay: 2500 * time.Millisecond, IPs: []string{"127.0.0.2", "127.0.0.1"}}, "node.test:"+port
	client.config.Resolver = resolver
	start := time.Now()
	client.WaitForLookup(t.Context(), address)
	require.GreaterOrEqual(t, time.Since(start), resolver.Delay)
	require.Nil(t, client.call(t, address, newRead(1, nil)).Error)
	require.Empty(t, client.disconnects)
}

func TestOnlyFailedHandshakesLengthenTheRedialDelay(t *testing.T) {
	var backoff redialBackoff
	now := time.Now()
	for _, step := range []struct {
		cause         error
		expectedDelay time.Duration
	}{
		{syscall.ECONNREFUSED, 100}, {syscall.ECONNREFUSED, 100}, {errHandshake, 200}, {errHandshake, 400},
		{errHandshake, 800}, {errHandshake, 1000}, {errHandshake, 1000}, {syscall.ECONNRESET, 100},
	} {
		backoff = backoff.advance(now, now, step.cause, time.Second)
		expected := step.expectedDelay * time.Millisecond
		require.WithinRange(t, backoff.nextDialAt, now.Add(expected), now.Add(2*expected))
	}
}
