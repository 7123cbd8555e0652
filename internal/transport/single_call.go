package transport

import (
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// CallOnNewConnection sends request on a connection of its own, and so reaches the process that address leads to now.
// It calls done on another goroutine, with UNAVAILABLE if the connection fails or timeout elapses. It takes
// ownership of request, and does nothing after Close.
func (p *Pool) CallOnNewConnection(address string, request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	p.goroutines.Go(func() {
		config, responses := p.config, make(firstResponseReceiver, 1)
		config.Receiver, request.Id = responses, 1
		pool := NewPool(config)
		defer pool.Close()
		pool.SendRequest(address, request)
		select {
		case response := <-responses:
			done(response)
		case <-time.After(timeout):
			done(&wire.Response{Error: rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "no response within %v", timeout)})
		}
	})
}

// firstResponseReceiver implements rpc.Receiver. It drops the responses that exceed its capacity.
type firstResponseReceiver chan *wire.Response

func (r firstResponseReceiver) ReceiveResponses(_ string, responses []*wire.Response) {
	for _, response := range responses {
		select {
		case r <- response:
		default:
		}
	}
}

func (r firstResponseReceiver) ReceiveDisconnect(address string, cause error) {
	r.ReceiveResponses(address, []*wire.Response{{Error: rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "%v", cause)}})
}
