// Package gatewayclient runs transactions through the gateway's gRPC service, with the calls that a
// worker in another language makes. Its Txn implements jobqueue.Txn, for benchmarks.
package gatewayclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

const retryDelay = 20 * time.Millisecond

// Client is safe for concurrent use.
type Client struct {
	transport *http.Transport
	nodes     []api.GatewayClient
}

// New returns a client of the gateways at endpoints, which the caller closes. A nil tlsConfig selects plain TCP.
func New(endpoints []string, tlsConfig *tls.Config) *Client {
	scheme, protocols := "http://", new(http.Protocols)
	if tlsConfig != nil {
		scheme = "https://"
	}
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	c := &Client{transport: &http.Transport{Protocols: protocols, TLSClientConfig: tlsConfig.Clone(), DisableCompression: true}}
	for _, endpoint := range endpoints {
		c.nodes = append(c.nodes, api.NewGatewayClient(&http.Client{Transport: c.transport}, scheme+endpoint, connect.WithGRPC()))
	}
	return c
}

// Close closes the connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// abortedError matches primakv.ErrTxnAborted.
type abortedError struct {
	message, retryToken string
}

func (e *abortedError) Error() string { return e.message }
func (e *abortedError) Unwrap() error { return primakv.ErrTxnAborted }

// callMethod repeats request on random nodes until one answers. It fails with primakv.ErrUnavailable once ctx has ended.
func callMethod[Request, Response any](
	ctx context.Context, c *Client, method func(api.GatewayClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	for {
		response, err := method(c.nodes[rand.IntN(len(c.nodes))], ctx, request)
		failure, isFailed := errors.AsType[*connect.Error](err)
		if !isFailed {
			return response, err
		}
		switch failure.Code() {
		case connect.CodeAborted:
			return nil, &abortedError{failure.Message(), failure.Meta().Get("primakv-retry-token")}
		case connect.CodeFailedPrecondition:
			return nil, fmt.Errorf("%w: %w", primakv.ErrConditionFailed, err)
		case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled:
			if ctx.Err() != nil {
				return nil, fmt.Errorf("%w: %w", primakv.ErrUnavailable, err)
			}
			time.Sleep(retryDelay)
		default:
			return nil, err
		}
	}
}
