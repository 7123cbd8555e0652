package transport

import (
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
	return c.frameReservation.Grow(c.ctx, int64(size))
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
