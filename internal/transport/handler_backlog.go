package transport

import (
	"io"

	"github.com/primakv/primakv/internal/bufferbudget"
	"github.com/primakv/primakv/internal/wire"
)

// A Handler may pass a frame to another goroutine. Clients can send faster than that goroutine runs, so their frames are
// charged until it has handled them, and a connection whose frame finds no room is not read meanwhile.

const (
	// minChargedFrameSize spares small frames the cost of the accounting. The windows of their senders bound them.
	minChargedFrameSize = 8 << 10
	// handlerBudgetDivisor is the ratio of ServerConfig.BufferLimit to the bytes of the charged frames.
	handlerBudgetDivisor = 2
)

// readSmallFrame reads the size bytes of a frame that is at most targetFrameSize. Each of thousands of clients could hold one
// in waitForHandler, so it first waits for smallFrameBudget, whose holders depend only on their senders and on the Handler.
func (c *connection) readSmallFrame(reader io.Reader, size int) ([]byte, error) {
	isCharged := c.smallFrameBudget != nil && size >= minChargedFrameSize
	if isCharged {
		if err := c.reserveSmallFrame(size); err != nil {
			return nil, err
		}
		reader = c.smallFrameReservation.WatchReader(reader)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(reader, body)
	if isCharged {
		c.smallFrameReservation.SuspendWatch() // The frame no longer depends on its sender.
	}
	return body, err
}

// reserveSmallFrame lets a stalled frame continue without its reservation, so that a slow link neither blocks other clients nor fails.
func (c *connection) reserveSmallFrame(size int) error {
	if receiving := c.reassembly.reservation; receiving != nil {
		defer receiving.SuspendWatch()()
	}
	var reservation *bufferbudget.Reservation
	reservation = c.smallFrameBudget.NewReservation(func() { go reservation.Release() }) // A second Release has no effect.
	c.smallFrameReservation = reservation
	return c.growReservation(reservation, size)
}

func (c *connection) releaseSmallFrame() {
	if c.smallFrameReservation != nil {
		c.smallFrameReservation.Release()
		c.smallFrameReservation = nil
	}
}

// waitForHandler reserves the memory of a complete frame of size bytes. A large frame keeps its part of
// receiveBudget during the wait. That cannot deadlock, because only the Handler releases handlerBudget.
func (c *connection) waitForHandler(size int) error {
	if c.handlerBudget == nil || size < minChargedFrameSize {
		return nil
	}
	if receiving := c.reassembly.reservation; receiving != nil {
		defer receiving.SuspendWatch()()
	}
	c.frameReservation = c.handlerBudget.NewReservation(nil)
	return c.growReservation(c.frameReservation, size)
}

// releaseAfterHandling takes over the reservation of frame, which the Handler has received.
func (c *acceptedConnection) releaseAfterHandling(frame *wire.Frame) {
	if reservation := c.frameReservation; reservation != nil {
		c.frameReservation = nil
		c.server.config.RunAfterFrame(frame, reservation.Release)
	}
}

// releaseUnhandledFrame returns the memory of a frame that has not reached the Handler.
func (c *connection) releaseUnhandledFrame() {
	if c.frameReservation != nil {
		c.frameReservation.Release()
		c.frameReservation = nil
	}
}
