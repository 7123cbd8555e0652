package caller_test

import (
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/caller"
	"github.com/primakv/primakv/internal/keyspace"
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
		switch call := (rpc.Call{Request: request, Responder: responder}); {
		case request.GetGetTimestamps() != nil:
			call.Reply(&wire.Response{Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{First: keyspace.TimestampStep}}})
		case !l.ignoresPrewrites || request.GetPrewrite() == nil:
			call.Reply(new(wire.Response))
		}
	}
}

// deposedLeader redirects all requests to successor, from the first prewrite on.
type deposedLeader struct {
	successor string
	isDeposed atomic.Bool
}

func (l *deposedLeader) HandleFrame(frame *wire.Frame, responder rpc.Responder) {
	for _, request := range frame.Requests {
		if call := (rpc.Call{Request: request, Responder: responder}); request.GetPrewrite() != nil || l.isDeposed.Load() {
			l.isDeposed.Store(true)
			call.Fail(&wire.Error{Code: wire.ErrorCode_NOT_LEADER, LeaderAddress: l.successor})
		} else {
			call.Reply(new(wire.Response))
		}
	}
}

func startThrottledNode(t *testing.T, config transport.ServerConfig) (address string) {
	server := transport.NewServer(config)
	t.Cleanup(func() { server.Close() })
	node := httptest.NewUnstartedServer(server)
	node.Listener = throttledListener{node.Listener}
	node.Start()
	t.Cleanup(node.Close)
	return node.Listener.Addr().String()
}

// dialLeader returns a client that presumes the leader of all groups at address.
func dialLeader(t *testing.T, address string) *caller.Caller {
	client := caller.Dial([]string{address}, nil)
	t.Cleanup(client.Close)
	placement := &wire.Placement{NodeIds: []uint32{1}, LeaderNodeId: 1}
	client.Loop.Post(func() {
		client.Router.SetClusterMap(&wire.ClusterMap{
			Version: 1, Nodes: []*wire.Node{{Id: 1, Address: address}}, Groups: []*wire.Placement{placement, placement},
		})
	})
	return client
}

func newLargePrewrite() *wire.Request {
	prewrite := &wire.PrewriteRequest{Mutations: []*wire.Mutation{{Value: make([]byte, largeValueSize)}}}
	return &wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: prewrite}}
}

func sendLargePrewrite(t *testing.T, config transport.ServerConfig) *wire.Response {
	response, err := dialLeader(t, startThrottledNode(t, config)).CallLeader(t.Context(), newLargePrewrite(), callTimeout)
	require.NoError(t, err)
	return response
}

func TestCallOutlastsItsTimeoutWhileItIsBeingSentToASecondLeader(t *testing.T) {
	t.Parallel()
	first := &deposedLeader{successor: startThrottledNode(t, transport.ServerConfig{Handler: fakeLeader{}})}
	require.Nil(t, sendLargePrewrite(t, transport.ServerConfig{Handler: first}).Error)
	require.True(t, first.isDeposed.Load())
}

func TestTimestampRequestOutlastsItsTimeoutBehindAnUpload(t *testing.T) {
	t.Parallel()
	client, failures := dialLeader(t, startThrottledNode(t, transport.ServerConfig{Handler: fakeLeader{}})), make(chan *wire.Error, 1)
	client.Loop.Post(func() {
		client.Router.Call(newLargePrewrite(), callTimeout, func(*wire.Response) {})
		client.Router.GetTimestamp(0, callTimeout, func(_ keyspace.Timestamp, failure *wire.Error) { failures <- failure })
	})
	require.Nil(t, <-failures)
}

func TestCallOutlastsItsTimeoutWhileItIsBeingSent(t *testing.T) {
	t.Parallel()
	require.Nil(t, sendLargePrewrite(t, transport.ServerConfig{Handler: fakeLeader{}}).Error)
}

func TestUnansweredCallTimesOutAfterItIsSent(t *testing.T) {
	t.Parallel()
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, sendLargePrewrite(t, transport.ServerConfig{Handler: fakeLeader{ignoresPrewrites: true}}).Error.GetCode())
}
