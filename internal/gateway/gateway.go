// Package gateway serves transactions over gRPC and HTTP/JSON, as defined in api/gateway.
//
// It keeps no state between requests: each one resumes its transaction from the ID and the read
// tokens that the caller sends, so any node can serve it. Until its first request, a Gateway has no
// goroutine and no connection.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/transport"
)

// Path is where a node's HTTP listener serves the Gateway.
const Path = "/" + api.GatewayName + "/"

// Config configures a Gateway.
type Config struct {
	Address       string      // The advertised host:port of this node.
	ListenAddress string      // The bound ip:port of this node.
	TLS           *tls.Config // For the connections to the nodes. Nil selects plain TCP.
	MemoryLimit   int64       // Of the whole node, in bytes.
}

// Gateway is the http.Handler for Path.
type Gateway struct {
	config      Config
	handler     http.Handler
	errorWriter *connect.ErrorWriter
	budgets     *budgets
	primaries   *primarySelector
	gate        *callGate

	ctx     context.Context // Ends in Close.
	cancel  context.CancelFunc
	opening singleflight.Group
	mutex   sync.Mutex     // Held while the client is opened.
	client  *client.Client // Guarded by mutex. Nil until a request has connected.
}

// New returns a gateway, which the caller closes.
func New(config Config) *Gateway {
	g := &Gateway{config: config, errorWriter: connect.NewErrorWriter(), budgets: newBudgets(config.MemoryLimit), primaries: newPrimarySelector()}
	g.gate = newCallGate(g.budgets)
	g.ctx, g.cancel = context.WithCancel(context.Background())
	_, g.handler = api.NewGatewayHandler(service{g},
		connect.WithCodec(binaryCodec{}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithCompression("gzip", nil, nil), // A compressed request would escape the budget.
		connect.WithInterceptors(connect.UnaryInterceptorFunc(interceptCall)),
	)
	return g
}

// Close waits briefly for the commits in flight, and fails all other requests.
func (g *Gateway) Close() {
	g.cancel()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.client != nil {
		g.client.Close()
	}
}

// getClient connects on first use. Concurrent requests share one attempt, so that they do not time
// out one after the other while there is no cluster.
func (g *Gateway) getClient() (*client.Client, error) {
	opened, err, _ := g.opening.Do("", func() (any, error) { return g.openClient() })
	return opened.(*client.Client), err
}

func (g *Gateway) openClient() (_ *client.Client, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return nil, coordinator.ErrClosed
	}
	if g.client == nil {
		g.client, err = client.Open(g.ctx, []string{g.config.Address}, transport.PoolConfig{
			Name: g.config.Address, ListenAddress: g.config.ListenAddress, TLS: g.config.TLS,
		})
	}
	return g.client, err
}

// interceptCall limits the duration of a call and gives its error a code.
func interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		timeout := callTimeout
		if request.Spec().Procedure == api.GatewayWaitProcedure {
			timeout = transferTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := next(ctx, request)
		if err != nil {
			return nil, convertError(err)
		}
		return response, nil
	}
}

// ServeStarting answers a request for Path, in the caller's protocol, while the node has no Gateway.
func ServeStarting(writer http.ResponseWriter, request *http.Request) {
	ServeUnavailable(writer, request, errors.New("the node is starting"))
}

// ServeUnavailable refuses a request for Path with reason, in the caller's protocol.
func ServeUnavailable(writer http.ResponseWriter, request *http.Request, reason error) {
	_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, reason)) // It fails only if the caller is gone.
}
