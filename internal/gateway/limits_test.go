package gateway_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/gateway"
	"github.com/primakv/primakv/internal/keyspace"
)

func TestNoGRPCResponseExceedsTheDefaultLimitOfClients(t *testing.T) {
	h := startHarness(t)
	var keys []string
	mutations := []*api.Mutation{newPut("large", strings.Repeat("v", keyspace.MaxValueSize))}
	for index := range 300 {
		keys = append(keys, fmt.Sprintf("{long}%08000d", index))
		mutations = append(mutations, newPut(keys[index], ""))
	}
	h.write(mutations...)
	for _, keys := range [][]string{keys, {"large", "large", "large", "large"}} {
		_, err := h.nodes[0].Read(t.Context(), &api.ReadRequest{Keys: keys})
		require.ErrorContains(t, err, "the limit for gRPC is 4194304; request fewer keys")
		require.Len(t, h.read("", keys...).Entries, len(keys), "JSON has no such limit")
	}
	page, err := h.nodes[0].Scan(t.Context(), &api.ScanRequest{Prefix: "{long}", Limit: 300, SkipLocked: true})
	require.NoError(t, err)
	require.NotEmpty(t, page.Cursor)
	require.Less(t, proto.Size(page), 4<<20)
}

func TestStalledUploadsYieldTheirMemory(t *testing.T) {
	h := startHarness(t)
	padding := strings.Repeat(" ", 23<<20)
	for range 2 {
		socket, err := net.Dial("tcp", h.endpoints[0])
		require.NoError(t, err)
		defer socket.Close()
		_, err = fmt.Fprintf(socket, "POST %sBegin HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			gateway.Path, len(padding)+1, padding)
		require.NoError(t, err)
	}
	require.NotEmpty(t, getField(t, h.post("Begin", padding+"{}"), "txn"))
}
