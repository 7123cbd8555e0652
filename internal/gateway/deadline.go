package gateway

import (
	"io"
	"sync"
	"time"
)

const (
	// transferTimeout ends a transfer that takes this long for renewalSize bytes, even if no other request needs its memory.
	transferTimeout = time.Minute
	renewalSize     = 32 << 10
)

// transferDeadline is the deadline of one direction of a call. Setting it fails only on a closed connection,
// as do the transfers that follow. Only abort may be called concurrently.
type transferDeadline struct {
	setDeadline func(time.Time) error
	recentSize  int // The bytes since the last renewal.

	mutex     sync.Mutex
	isAborted bool // Guarded by mutex.
}

func (d *transferDeadline) renew() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.recentSize = 0; !d.isAborted {
		_ = d.setDeadline(time.Now().Add(transferTimeout))
	}
}

func (d *transferDeadline) recordProgress(size int) {
	if d.recentSize += size; d.recentSize >= renewalSize {
		d.renew()
	}
}

func (d *transferDeadline) abort() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isAborted = true
	_ = d.setDeadline(time.Unix(0, 0))
}

// renewingReader renews deadline while source advances.
type renewingReader struct {
	source   io.Reader
	deadline *transferDeadline
}

func (r renewingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err == nil { // At the end of an HTTP/1 body, the server clears the deadline to detect a disconnect.
		r.deadline.recordProgress(count)
	}
	return count, err
}

// renewingWriter renews deadline while destination advances.
type renewingWriter struct {
	destination io.Writer
	deadline    *transferDeadline
}

func (w renewingWriter) Write(data []byte) (int, error) {
	w.deadline.recordProgress(len(data))
	return w.destination.Write(data)
}
