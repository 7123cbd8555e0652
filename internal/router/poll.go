package router

import (
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// Poll sends request once to the presumed leader of its group, which may hold it until shortly before
// timeout. Unlike with Call, that causes no pings. The response has UNAVAILABLE if no leader is known,
// the connection fails, timeout elapses or another call finds a new leader.
func (r *Router) Poll(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	route := r.findRoute(request.Group)
	if route == nil || route.leader == "" {
		r.failLater(done, rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "no leader of group %d is known", request.Group))
	} else if call := r.addCall(request, timeout, done); call != nil {
		call.isPoll = true
		r.markIfRelayed(route, request)
		r.transmit(call, route.leader)
	}
}
