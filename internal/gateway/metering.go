package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/primakv/primakv/internal/bufferbudget"
	"github.com/primakv/primakv/internal/security"
)

const (
	// maxRequestSize holds the largest transaction as JSON with base64 values.
	maxRequestSize = 24 << 20
	// budgetSize bounds the bodies of the requests and responses in flight, plus requestOverhead for each request.
	budgetSize      = 64 << 20
	requestOverhead = 16 << 10
	// budgetTimeout is long enough for the budget to abort stalled transfers.
	budgetTimeout = time.Second

	// callTimeout exceeds coordinator.RequestTimeout, whose error names the shard that is unresponsive.
	callTimeout = 15 * time.Second
	// transferTimeout ends a stalled transfer whose memory no other request needs.
	transferTimeout = time.Minute
)

var errBudgetExhausted = fmt.Errorf("the gateway is overloaded: its requests in flight exceed %d MiB", budgetSize>>20)

// reservationKey is the context key of a request's *bufferbudget.Reservation.
type reservationKey struct{}

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	setDeadline := func(deadline time.Time) {
		// These fail only on a closed connection, as do the reads and writes that follow.
		_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
	}
	setDeadline(time.Now().Add(transferTimeout))
	reservation := g.budget.NewReservation(func() { setDeadline(time.Unix(0, 0)) })
	defer reservation.Release()
	body := &meteredBody{Closer: request.Body, reservation: reservation}
	err := checkHeaders(request)
	if err == nil {
		err = body.charge(requestOverhead)
	}
	if err != nil {
		_ = g.errorWriter.Write(writer, request, err) // The caller may have disconnected.
		return
	}
	body.source = reservation.WatchReader(request.Body)
	metered := request.WithContext(context.WithValue(request.Context(), reservationKey{}, reservation))
	metered.Body = body
	g.handler.ServeHTTP(meteredWriter{writer, reservation}, metered)
}

func checkHeaders(request *http.Request) error {
	switch {
	case request.TLS != nil && security.RoleOf(request.TLS) == security.RoleNone:
		return connect.NewError(connect.CodePermissionDenied, errors.New("the connection has no verified node, admin or client certificate"))
	case request.ContentLength > maxRequestSize:
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("request is too large: %d bytes, the limit is %d", request.ContentLength, maxRequestSize))
	}
	return nil
}

// meteredBody charges a request's bytes as they arrive, since gRPC declares no Content-Length.
type meteredBody struct {
	io.Closer
	source      io.Reader
	reservation *bufferbudget.Reservation
	err         error // Set once the budget was exhausted, which loses bytes.
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.source.Read(buffer)
	if b.err = b.charge(int64(count)); b.err != nil {
		return 0, b.err
	}
	return count, err
}

func (b *meteredBody) charge(size int64) error {
	if size == 0 || b.reservation.TryGrow(size) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), budgetTimeout, connect.NewError(connect.CodeUnavailable, errBudgetExhausted))
	defer cancel()
	return b.reservation.Grow(ctx, size)
}

// meteredWriter charges a response until the caller has received it.
type meteredWriter struct {
	http.ResponseWriter
	reservation *bufferbudget.Reservation
}

func (w meteredWriter) Write(data []byte) (int, error) {
	return w.reservation.Write(w.ResponseWriter, data)
}

// Flush implements http.Flusher, which gRPC needs for its trailers.
func (w meteredWriter) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The caller may have disconnected.
}
