package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/api/wire"
)

const (
	// readBufferSize is small because every connection has a buffer. Larger frames bypass it.
	readBufferSize = 8 << 10
	// closeTimeout limits the time that Close spends on sending the queued messages.
	closeTimeout = time.Second
	// acknowledgmentTimeout closes a connection whose peer acknowledges no data. Without it, TCP's
	// retransmission backoff would stall the connection long after a partition has healed.
	acknowledgmentTimeout = 2 * time.Second
)

var errClosed = errors.New("the transport is closed")

// keepAlive only frees idle connections to dead peers. A connection in use has acknowledgmentTimeout.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 5 * time.Second, Count: 3}

// connection is the part of a connection that a Pool and a Server have in common. It accepts
// messages before it has a socket.
type connection struct {
	queue *sendQueue
	// ctx ends, with the first failure as its cause, when the socket must be closed at once.
	ctx   context.Context
	abort context.CancelCauseFunc
}

func newConnection(parent context.Context) *connection {
	ctx, abort := context.WithCancelCause(parent)
	return &connection{queue: newSendQueue(), ctx: ctx, abort: abort}
}

// send queues body, and aborts the connection if the queue is full. It fails only with errTooLarge.
func (c *connection) send(field protowire.Number, body message) error {
	err := c.queue.add(field, body)
	if errors.Is(err, errQueueFull) {
		c.abort(err)
		return nil
	}
	return err
}

// attach configures socket and closes it when the connection is aborted.
func (c *connection) attach(socket net.Conn) error {
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn() // Closing a tls.Conn can block on a write.
	}
	context.AfterFunc(c.ctx, func() { socket.Close() })
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	if err := errors.Join(tcp.SetKeepAliveConfig(keepAlive), setAcknowledgmentTimeout(tcp, acknowledgmentTimeout)); err != nil {
		return fmt.Errorf("configure socket: %w", err)
	}
	return nil
}

// run exchanges frames on socket until the connection ends, and returns the cause.
func (c *connection) run(socket net.Conn, reader *bufio.Reader, handleFrame func(*wire.Frame) error) error {
	var writer sync.WaitGroup
	writer.Go(func() {
		if err := c.writeFrames(socket); err != nil {
			c.abort(err)
		}
	})
	c.abort(readFrames(reader, handleFrame))
	c.queue.close()
	writer.Wait()
	c.queue.take(nil) // A retained rpc.Responder must not retain the unsent frames.
	return context.Cause(c.ctx)
}

func readFrames(reader io.Reader, handleFrame func(*wire.Frame) error) error {
	for {
		frame, err := readFrame(reader)
		if errors.Is(err, io.EOF) {
			return errors.New("the peer closed the connection")
		}
		if err != nil {
			return err
		}
		if err := handleFrame(frame); err != nil {
			return err
		}
	}
}

// writeFrames writes until the queue is closed and empty.
func (c *connection) writeFrames(socket net.Conn) error {
	var frames []*frameBuffer
	var pacing writerPacing
	for isClosed := false; !isClosed; {
		<-c.queue.wakeup
		frames, isClosed = c.queue.take(frames)
		byteCount := 0
		for index, frame := range frames {
			if _, err := socket.Write(frame.bytes); err != nil {
				return err
			}
			byteCount += len(frame.bytes)
			frame.release()
			frames[index] = nil
		}
		if byteCount > 0 && byteCount < fullWriteSize {
			processPacer.linger(&pacing)
		}
	}
	// The peer closes in turn. Closing first, with unread data, would reset the connection and
	// could discard what was just written.
	if halfCloser, ok := socket.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return errClosed
}

// waitForShutdown waits for connections whose queues are closed, and aborts them after closeTimeout.
func waitForShutdown(connections *sync.WaitGroup, abortAll context.CancelCauseFunc) {
	timer := time.AfterFunc(closeTimeout, func() { abortAll(errClosed) })
	defer timer.Stop()
	connections.Wait()
	abortAll(errClosed)
}
