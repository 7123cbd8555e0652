package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/wire"
)

// closeDelayTimeout covers a request to a dead leader, and its repetition at the successor.
const closeDelayTimeout = 2 * coordinator.RequestTimeout

// closeDelays tracks the operations that need transactions to undo their effects when the client is closed.
type closeDelays struct {
	mutex        sync.Mutex // Orders each Add of pending before its Wait.
	pending      sync.WaitGroup
	closing      context.Context
	startClosing context.CancelFunc

	openSuccessor  func() (*Client, error)
	successorMutex sync.Mutex
	successor      *Client // Nil until GetSuccessor has succeeded.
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
func (c *Client) WaitForCloseDelays() error { return c.waitForCloseDelays(closeDelayTimeout) }

func (c *Client) waitForCloseDelays(timeout time.Duration) error {
	d := &c.closeDelays
	d.mutex.Lock()
	d.startClosing()
	d.mutex.Unlock()
	finished := make(chan struct{})
	go func() { d.pending.Wait(); close(finished) }()
	select {
	case <-finished:
		return nil
	case <-time.After(timeout):
		return fmt.Errorf("%w: timeout after %v", coordinator.ErrUnavailable, timeout)
	}
}

// GetSuccessor returns a client of the same cluster, for the delays that have outlasted Close. The caller must hold a delay,
// because the successor is closed when the last one has finished.
func (c *Client) GetSuccessor() (*Client, error) {
	d := &c.closeDelays
	d.successorMutex.Lock()
	defer d.successorMutex.Unlock()
	if d.successor == nil {
		successor, err := d.openSuccessor()
		if err != nil {
			return nil, err
		}
		d.successor = successor
		go func() { d.pending.Wait(); successor.Close() }()
	}
	return d.successor, nil
}

// waitForFinalClusterMap returns the newest map of the routers once Close has stopped their loops, which own the maps until then.
func (c *Client) waitForFinalClusterMap() *wire.ClusterMap {
	<-c.lifetime.Done()
	newest := c.workers[0].router.ClusterMap()
	for _, w := range c.workers[1:] {
		if clusterMap := w.router.ClusterMap(); clusterMap.GetVersion() > newest.Version {
			newest = clusterMap
		}
	}
	return newest
}
