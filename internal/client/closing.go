package client

import (
	"sync"
	"time"
)

// closeDelays holds the calls for which Close waits. The zero value is empty.
type closeDelays struct {
	mutex    sync.Mutex
	onClose  map[*func()]struct{}
	pending  sync.WaitGroup
	isClosed bool
}

// DelayClose makes Close first call onClose, and then wait up to drainTimeout for release, while c still runs transactions.
func (c *Client) DelayClose(onClose func()) (release func()) {
	d := &c.closeDelays
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		onClose()
		return func() {}
	}
	if d.onClose == nil {
		d.onClose = map[*func()]struct{}{}
	}
	d.onClose[&onClose] = struct{}{}
	d.pending.Add(1)
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.onClose, &onClose)
		d.pending.Done()
	}
}

func (d *closeDelays) notifyAndWait() {
	d.mutex.Lock()
	d.isClosed = true
	for onClose := range d.onClose {
		(*onClose)()
	}
	d.mutex.Unlock()
	released := make(chan struct{})
	go func() { d.pending.Wait(); close(released) }()
	select {
	case <-released:
	case <-time.After(drainTimeout):
	}
}
