package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/primakv/primakv/internal/security"
)

const (
	// maxRequestSize holds the largest transaction as JSON with base64 values.
	maxRequestSize = 24 << 20
	// maxAdmittedSize bounds the bodies of the requests in flight, plus requestOverhead for each.
	maxAdmittedSize = 64 << 20
	requestOverhead = 16 << 10

	// callTimeout exceeds coordinator.RequestTimeout, whose error names the shard that is silent.
	callTimeout = 15 * time.Second
	// transferTimeout keeps a stalled caller from holding its part of the budget.
	transferTimeout = time.Minute
)

var errBudgetExhausted = fmt.Errorf("the gateway is overloaded: its requests in flight exceed %d MiB", maxAdmittedSize>>20)

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body := &meteredBody{ReadCloser: request.Body, budget: g.budget}
	defer func() { g.budget.Release(body.chargedSize) }()
	if err := admitRequest(request, body); err != nil {
		_ = g.errorWriter.Write(writer, request, err) // The caller may have disconnected.
		return
	}
	controller, deadline := http.NewResponseController(writer), time.Now().Add(transferTimeout)
	// These fail only on a closed connection, as do the reads and writes that follow.
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
	admitted := *request
	admitted.Body = body
	g.handler.ServeHTTP(writer, &admitted)
}

// admitRequest reads nothing from body.
func admitRequest(request *http.Request, body *meteredBody) error {
	switch {
	case request.TLS != nil && security.RoleOf(request.TLS) == security.RoleNone:
		return connect.NewError(connect.CodePermissionDenied, errors.New("the connection has no verified node, admin or client certificate"))
	case request.ContentLength > maxRequestSize:
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("request is too large: %d bytes, the limit is %d", request.ContentLength, maxRequestSize))
	}
	return body.charge(requestOverhead)
}

// meteredBody charges a request's bytes as they arrive, since gRPC declares no Content-Length.
type meteredBody struct {
	io.ReadCloser
	budget      *semaphore.Weighted
	chargedSize int64
	err         error // Set once the budget was exhausted, which loses bytes.
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.ReadCloser.Read(buffer)
	if b.err = b.charge(int64(count)); b.err != nil {
		return 0, b.err
	}
	return count, err
}

func (b *meteredBody) charge(size int64) error {
	if !b.budget.TryAcquire(size) {
		return connect.NewError(connect.CodeUnavailable, errBudgetExhausted)
	}
	b.chargedSize += size
	return nil
}
