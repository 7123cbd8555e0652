package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fixedResolver resolves every name to ips after delay.
type fixedResolver struct {
	delay time.Duration
	ips   []string
}

func (r fixedResolver) LookupHost(ctx context.Context, _ string) ([]string, error) {
	time.Sleep(r.delay)
	return append([]string(nil), r.ips...), ctx.Err()
}

// dropSYNs listens on address with a full accept queue, so that the kernel drops further SYNs.
func dropSYNs(t *testing.T, address netip.AddrPort) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(descriptor) })
	require.NoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	require.NoError(t, syscall.Listen(descriptor, 0))
	queued, err := net.Dial("tcp", address.String())
	require.NoError(t, err)
	t.Cleanup(func() { queued.Close() })
	_, err = net.DialTimeout("tcp", address.String(), 100*time.Millisecond)
	require.ErrorContains(t, err, "timeout")
}

func TestDialSurvivesASlowLookupAndAnUnresponsiveFirstAddress(t *testing.T) {
	t.Parallel()
	server, client := startServer(t, nil, "", echoKeys), startClient(t, nil, nil)
	_, port, err := net.SplitHostPort(server.address)
	require.NoError(t, err)
	dropSYNs(t, netip.MustParseAddrPort("127.0.0.2:"+port))
	resolver, address := fixedResolver{2500 * time.Millisecond, []string{"127.0.0.2", "127.0.0.1"}}, "node.test:"+port
	client.config.Resolver = resolver
	start := time.Now()
	client.WaitForLookup(t.Context(), address)
	require.GreaterOrEqual(t, time.Since(start), resolver.delay)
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
