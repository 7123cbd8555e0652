package localcluster

import (
	"bytes"
	"context"
	"net"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReservedPortIsExclusiveUntilReleased(t *testing.T) {
	var first, second PortReservations
	defer first.Release()
	defer second.Release()
	addresses, err := first.Reserve(3)
	require.NoError(t, err)
	require.Len(t, addresses, 3)
	require.IsIncreasing(t, addresses)
	require.Error(t, second.reserveAddress(addresses[0]), "the port is reserved, although it has no listener")

	listener, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	defer listener.Close()
	first.Release()
	require.Error(t, second.reserveAddress(addresses[0]), "the port has a listener")
	require.NoError(t, second.reserveAddress(addresses[1]))
}

// A child process holds a copy of each socket of its parent from the fork until the exec.
func TestReservedPortIsFreeWhileProcessesStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a listener share its port with a socket that is merely bound")
	}
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	var ports PortReservations
	defer ports.Release()
	for range 200 {
		addresses, err := ports.Reserve(1)
		require.NoError(t, err)
		listener, err := net.Listen("tcp", addresses[0])
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestChildProcessInheritsNoSocketOfAPortCheck(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test lists /proc/self/fd")
	}
	countChildSockets := func() int {
		output, err := exec.Command("ls", "-l", "/proc/self/fd/").Output()
		require.NoError(t, err)
		return bytes.Count(output, []byte("socket:"))
	}
	expectedCount := countChildSockets() // The test itself can have inherited sockets.
	ctx, cancel := context.WithCancel(t.Context())
	var checkers sync.WaitGroup
	defer checkers.Wait()
	defer cancel()
	for range 2 {
		checkers.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, checkPortIsFree(formatLoopbackAddress(0)))
			}
		})
	}
	for range 200 {
		require.Equal(t, expectedCount, countChildSockets())
	}
}

// See journal/bug-local-does-not-resume-beside-a-slow-exit.md.
func TestResumeWaitsForASlowExitButNotForever(t *testing.T) {
	var ports PortReservations
	defer ports.Release()
	addresses, err := ports.Reserve(1)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	defer listener.Close()
	nodes := []nodeAddresses{{Listen: addresses[0]}}
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, waitUntilPortsAreFree(t.Context(), nodes), syscall.EADDRINUSE)
		time.AfterFunc(9*time.Second, func() { listener.Close() })
		require.NoError(t, waitUntilPortsAreFree(t.Context(), nodes))
	})
}
