package caller_test

import (
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/caller"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

const (
	uplinkBytesPerSecond = 1 << 20
	callTimeout          = 3 * time.Second
	// largeValueSize takes longer than callTimeout at uplinkBytesPerSecond.
	largeValueSize = 5 << 20
)

// throttledListener accepts connections that receive uplinkBytesPerSecond.
type throttledListener struct{ net.Listener }

func (l throttledListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return throttledSocket{socket}, socket.(*net.TCPConn).SetReadBuffer(128 << 10)
}

type throttledSocket struct{ net.Conn }

func (s throttledSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	time.Sleep(time.Duration(count) * time.Second / uplinkBytesPerSecond)
	return count, err
}

// fakeLeader answers all requests, except for prewrites if ignoresPrewrites is set.
type fakeLeader struct{ ignoresPrewrites bool }

func (l fakeLeader) HandleFrame(frame *wire.Frame, responder rpc.Responder) {
	for _, request := range frame.Requests {
		if !l.ignoresPrewrites || request.GetPrewrite() == nil {
			rpc.Call{Request: request, Responder: responder}.Reply(new(wire.Response))
		}
	}
}

func sendLargePrewrite(t *testing.T, leader fakeLeader) *wire.Response {
	server := transport.NewServer(transport.ServerConfig{Handler: leader})
	defer server.Close()
	node := httptest.NewUnstartedServer(server)
	node.Listener = throttledListener{node.Listener}
	node.Start()
	defer node.Close()
	address := node.Listener.Addr().String()

	client := caller.Dial([]string{address}, nil)
	defer client.Close()
	placement := &wire.Placement{NodeIds: []uint32{1}, LeaderNodeId: 1}
	client.Loop.Post(func() {
		client.Router.SetClusterMap(&wire.ClusterMap{
			Version: 1, Nodes: []*wire.Node{{Id: 1, Address: address}}, Groups: []*wire.Placement{placement, placement},
		})
	})
	prewrite := &wire.PrewriteRequest{Mutations: []*wire.Mutation{{Value: make([]byte, largeValueSize)}}}
	response, err := client.CallLeader(t.Context(), &wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: prewrite}}, callTimeout)
	require.NoError(t, err)
	return response
}

func TestCallOutlastsItsTimeoutWhileItIsBeingSent(t *testing.T) {
	t.Parallel()
	require.Nil(t, sendLargePrewrite(t, fakeLeader{}).Error)
}

func TestUnansweredCallTimesOutAfterItIsSent(t *testing.T) {
	t.Parallel()
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, sendLargePrewrite(t, fakeLeader{ignoresPrewrites: true}).Error.GetCode())
}
