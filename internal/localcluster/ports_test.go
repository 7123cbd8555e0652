package localcluster

import (
	"net"
	"testing"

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
