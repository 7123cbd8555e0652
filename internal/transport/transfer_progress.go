package transport

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

var _ rpc.TransferTracker = (*Pool)(nil)

// GetIdleTime implements rpc.TransferTracker for the connections that the pool has dialed.
func (p *Pool) GetIdleTime(address string) (idleTime time.Duration, hasProgress bool) {
	connection := (*p.connections.Load())[address]
	if connection == nil {
		return 0, false
	}
	progressAt := time.Duration(connection.activity.progressAt.Load())
	return time.Since(clockOrigin) - progressAt, progressAt != 0
}

// answerLinkProbes answers the pings of rpc.LinkProbeGroup, and removes them from frame.
func (c *acceptedConnection) answerLinkProbes(frame *wire.Frame) {
	frame.Requests = slices.DeleteFunc(frame.Requests, func(request *wire.Request) bool {
		isProbe := request.Group == rpc.LinkProbeGroup && request.GetPing() != nil
		if isProbe {
			rpc.Call{Request: request, Responder: c}.Reply(new(wire.Response))
		}
		return isProbe
	})
}

// beginBody is called after the header of each frame. An empty frame is progress only if its echo shows that the peer
// has read another frame, because a peer whose reader is blocked also sends empty frames.
func (a *activity) beginBody(length uint32, times frameTimes, now time.Duration) {
	if a.isInBody = true; length > 0 || times.echo != 0 {
		a.progressAt.Store(int64(now))
	}
}
