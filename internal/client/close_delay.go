package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// closeDelayTimeout covers a request to a dead leader, and its repetition at the successor.
const closeDelayTimeout = 2 * coordinator.RequestTimeout

// closeDelays tracks the operations that need transactions to undo their effects when the client is closed.
type closeDelays struct {
	mutex        sync.Mutex // Orders each Add of pending before its Wait.
	pending      sync.WaitGroup
	closing      context.Context
	startClosing context.CancelFunc
}

// DelayClose makes WaitForCloseDelays wait until finish is called. closing ends when that wait starts, and DelayClose then fails.
func (c *Client) DelayClose() (closing context.Context, finish func(), err error) {
	d := &c.closeDelays
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.closing.Err() != nil {
		return nil, nil, coordinator.ErrClosed
	}
	d.pending.Add(1)
	return d.closing, d.pending.Done, nil
}

// WaitForCloseDelays precedes Close. It returns ErrUnavailable if a delay outlasts closeDelayTimeout.
func (c *Client) WaitForCloseDelays() error {
	d := &c.closeDelays
	d.mutex.Lock()
	d.startClosing()
	d.mutex.Unlock()
	finished := make(chan struct{})
	go func() { d.pending.Wait(); close(finished) }()
	select {
	case <-finished:
		return nil
	case <-time.After(closeDelayTimeout):
		return fmt.Errorf("%w: timeout after %v", coordinator.ErrUnavailable, closeDelayTimeout)
	}
}
