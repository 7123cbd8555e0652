package server

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveRoundRobin forwards the connections of listener to targets in turn, until the test ends.
func serveRoundRobin(t *testing.T, listener net.Listener, targets ...string) {
	var goroutines sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		goroutines.Wait()
	})
	forward := func(destination, source net.Conn) {
		defer destination.Close()
		go func() {
			<-t.Context().Done()
			source.Close()
		}()
		_, _ = io.Copy(destination, source) // Either side may close.
	}
	goroutines.Go(func() {
		for index := 0; ; index++ {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			dialed, err := net.Dial("tcp", targets[index%len(targets)])
			if err != nil {
				accepted.Close()
				continue
			}
			goroutines.Go(func() { forward(dialed, accepted) })
			goroutines.Go(func() { forward(accepted, dialed) })
		}
	})
}

func TestNodeJoinsThroughALoadBalancerThatFirstLeadsToEmptyNodes(t *testing.T) {
	first := startServer(t, newConfig(t))
	for range 2 {
		config := newConfig(t)
		config.Join = []string{first.Address()}
		startServer(t, config)
	}
	initCluster(t, first, 3)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := newConfig(t)
	config.Join = []string{listener.Addr().String()}
	added, otherEmpty := startServer(t, config), startServer(t, newConfig(t))
	serveRoundRobin(t, listener, added.Address(), otherEmpty.Address(), first.Address())
	require.Eventually(t, func() bool { return added.node.ClusterMap() != nil }, testTimeout, 10*time.Millisecond)
	require.Equal(t, first.node.ClusterID(), added.node.ClusterID())
}
