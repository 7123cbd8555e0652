package transport

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// targetFrameSize is exceeded only by a frame with one message. A receiver that retains one
	// message retains its whole frame.
	targetFrameSize = 128 << 10
	// maxQueuedBytes holds a burst of a dozen transactions of the maximum size.
	maxQueuedBytes = 128 << 20
)

var errQueueFull = errors.New("the peer does not read fast enough")

// frameBuffer is an encoded frame with its header.
type frameBuffer struct{ bytes []byte }

// frameBuffers is shared by all connections, so that an idle one holds no send buffer.
var frameBuffers = sync.Pool{New: func() any { return &frameBuffer{bytes: make([]byte, frameHeaderSize, 1024)} }}

func (b *frameBuffer) release() {
	if cap(b.bytes) <= 2*targetFrameSize {
		b.bytes = b.bytes[:frameHeaderSize]
		frameBuffers.Put(b)
	}
}

// sendQueue passes encoded frames from any number of senders to one writer.
type sendQueue struct {
	wakeup chan struct{} // Has capacity 1. Signalled when frames becomes non-empty, and by close.

	mutex       sync.Mutex
	frames      []*frameBuffer // Only the last one is appended to.
	queuedBytes int
	isClosed    bool
}

func newSendQueue() *sendQueue { return &sendQueue{wakeup: make(chan struct{}, 1)} }

// add encodes body as field of a frame. It fails with errTooLarge or errQueueFull. A closed queue
// drops the message.
func (q *sendQueue) add(field protowire.Number, body message) error {
	size := body.SizeVT()
	fieldSize := protowire.SizeTag(field) + protowire.SizeBytes(size)
	if fieldSize > MaxFrameSize {
		return fmt.Errorf("%w: it has %d bytes, the limit is %d", errTooLarge, fieldSize, MaxFrameSize)
	}
	// A large message is encoded outside the mutex, so that it does not delay other senders.
	var ownFrame *frameBuffer
	if fieldSize > targetFrameSize {
		ownFrame = &frameBuffer{appendMessage(make([]byte, frameHeaderSize, frameHeaderSize+fieldSize), field, body, size)}
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.isClosed:
		return nil
	case q.queuedBytes+fieldSize > maxQueuedBytes:
		return fmt.Errorf("%w: %d bytes are queued, the limit is %d", errQueueFull, q.queuedBytes, maxQueuedBytes)
	case len(q.frames) == 0:
		q.wake()
	}
	q.queuedBytes += fieldSize
	if ownFrame != nil {
		q.frames = append(q.frames, ownFrame)
		return nil
	}
	if len(q.frames) == 0 || len(q.frames[len(q.frames)-1].bytes)+fieldSize > frameHeaderSize+targetFrameSize {
		q.frames = append(q.frames, frameBuffers.Get().(*frameBuffer))
	}
	last := q.frames[len(q.frames)-1]
	last.bytes = appendMessage(last.bytes, field, body, size)
	return nil
}

// take returns the queued frames, and reuses the storage of spare for later ones.
func (q *sendQueue) take(spare []*frameBuffer) (frames []*frameBuffer, isClosed bool) {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames, q.frames, q.queuedBytes = q.frames, spare[:0], 0
	return frames, q.isClosed
}

// close drops later messages. The earlier ones remain for the writer.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.wake()
}

func (q *sendQueue) wake() {
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}
