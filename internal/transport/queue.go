package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// targetFrameSize is exceeded only by a frame with one message. A receiver that retains one
	// message retains its whole frame.
	targetFrameSize = 128 << 10
	// maxDirectSize bounds the unsent bytes ahead of a heartbeat. Further messages wait in the backlog.
	maxDirectSize = targetFrameSize
	// maxQueuedBytes holds a burst of a dozen transactions of the maximum size.
	maxQueuedBytes = 128 << 20
)

var errQueueFull = errors.New("the peer does not read fast enough")

// frameBuffer is an encoded frame with its header.
type frameBuffer struct {
	bytes []byte
	// sharedEnd is the immutable rest of the body, which only a frame that is sent in fragments may have.
	sharedEnd     []byte
	isLargeAppend bool // It counts toward backlog.largeAppendSize.
}

// frameBuffers is shared by all connections, so that an idle one holds no send buffer.
var frameBuffers = sync.Pool{New: func() any { return &frameBuffer{bytes: make([]byte, frameHeaderSize, 1024)} }}

func (b *frameBuffer) getBodySize() int { return len(b.bytes) - frameHeaderSize + len(b.sharedEnd) }

// getBodyPart returns at most maxSize bytes of the body, and at least one, from offset onward.
func (b *frameBuffer) getBodyPart(offset, maxSize int) []byte {
	part := b.bytes[frameHeaderSize:]
	if offset >= len(part) {
		part, offset = b.sharedEnd, offset-len(part)
	}
	return part[offset:min(offset+maxSize, len(part))]
}

func (b *frameBuffer) release() {
	if cap(b.bytes) <= 2*targetFrameSize {
		b.bytes = b.bytes[:frameHeaderSize]
		frameBuffers.Put(b)
	}
}

// sendQueue passes encoded frames from any number of senders to the one goroutine that holds the
// write token: the exclusive right to take frames and write them.
type sendQueue struct {
	mutex       sync.Mutex
	frames      []*frameBuffer // They precede the backlog. Only the last one is appended to.
	backlog     backlog
	queuedBytes int  // In frames and in the backlog.
	hasToken    bool // The queue holds the write token. Invariant: false if a frame is queued or isClosed.
	isClosed    bool
	// pausedGroups holds the groups that have lost an append since the backlog was last within its limit. See admitsAppend.
	pausedGroups map[uint32]bool
	// unsentSize is queuedBytes plus the bytes of the frames that are taken and not completely written.
	unsentSize atomic.Int64
	// totalUnsentSize, unless it is nil, includes unsentSize. The queues of a Server's clients share it.
	totalUnsentSize *atomic.Int64
}

// add encodes body as field of a frame, and reports whether the caller has acquired the write token.
// It fails with errTooLarge or errQueueFull. A closed queue drops the message.
func (q *sendQueue) add(field protowire.Number, body message) (bool, error) {
	size := body.SizeVT()
	fieldSize := protowire.SizeTag(field) + protowire.SizeBytes(size)
	if limit := getSizeLimit(field); fieldSize > limit {
		return false, fmt.Errorf("%w: it has %d bytes, the limit is %d", errTooLarge, fieldSize, limit)
	}
	// A large message is encoded outside the mutex, so that it does not delay other senders.
	var ownFrame *frameBuffer
	if fieldSize > targetFrameSize {
		ownFrame = newLargeFrame(field, body, size)
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ok, err := q.reserve(fieldSize); !ok {
		return false, err
	}
	frames, frameSize := q.selectFrames(getStreamID(field, body))
	if ownFrame != nil {
		*frames = append(*frames, ownFrame)
		if ownFrame.isLargeAppend {
			q.backlog.largeAppendSize += ownFrame.getBodySize()
		}
	} else {
		last := getOpenFrame(frames, frameSize-fieldSize)
		last.bytes = appendMessage(last.bytes, field, body, size)
	}
	return q.takeToken(), nil
}

// addFields is add for encoded requests or responses of at most targetFrameSize bytes.
func (q *sendQueue) addFields(fields []byte) (bool, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ok, err := q.reserve(len(fields)); !ok {
		return false, err
	}
	id := callStream
	if len(fields) == 0 {
		id = controlStream
	}
	frames, frameSize := q.selectFrames(id)
	last := getOpenFrame(frames, frameSize-len(fields))
	last.bytes = updateHeader(append(last.bytes, fields...))
	return q.takeToken(), nil
}

// reserve reports whether the queue accepts size more bytes, and if so counts them.
func (q *sendQueue) reserve(size int) (bool, error) {
	switch {
	case q.isClosed:
		return false, nil
	case q.queuedBytes+size > maxQueuedBytes:
		return false, fmt.Errorf("%w: %d bytes are queued, the limit is %d", errQueueFull, q.queuedBytes, maxQueuedBytes)
	}
	q.queuedBytes += size
	q.addUnsentSize(size)
	return true, nil
}

// addUnsentSize requires q.mutex.
func (q *sendQueue) addUnsentSize(delta int) {
	q.unsentSize.Add(int64(delta))
	if q.totalUnsentSize != nil {
		q.totalUnsentSize.Add(int64(delta))
	}
}

// finishWrite releases a frame from take that is completely written.
func (q *sendQueue) finishWrite(frame *frameBuffer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addUnsentSize(-frame.getBodySize())
	frame.release()
}

// selectFrames returns the frames that get a reserved message of the stream id, and the size up to which they are filled.
func (q *sendQueue) selectFrames(id streamID) (frames *[]*frameBuffer, frameSize int) {
	if id != controlStream && (q.unsentSize.Load() > maxDirectSize || q.backlog.streamsByID[id] != nil) {
		return &q.backlog.getStream(id).frames, maxFragmentSize
	}
	return &q.frames, targetFrameSize
}

// getOpenFrame returns the last of frames, after adding one unless its body has at most maxSize bytes.
func getOpenFrame(frames *[]*frameBuffer, maxSize int) *frameBuffer {
	if len(*frames) == 0 || (*frames)[len(*frames)-1].getBodySize() > maxSize {
		*frames = append(*frames, frameBuffers.Get().(*frameBuffer))
	}
	return (*frames)[len(*frames)-1]
}

// queueState describes a sendQueue at the end of take.
type queueState int

const (
	queueEmpty queueState = iota
	queueBacklogged
	queueClosed // It is also empty.
)

// take appends the direct frames and one turn of the backlog to frames.
func (q *sendQueue) take(frames []*frameBuffer) (_ []*frameBuffer, state queueState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames = append(frames, q.frames...)
	for _, frame := range q.frames {
		q.queuedBytes -= frame.getBodySize()
	}
	clear(q.frames)
	q.frames = q.frames[:0]
	if !q.backlog.isEmpty() {
		next, size := q.backlog.takeNext()
		frames, q.queuedBytes = append(frames, next), q.queuedBytes-size
		q.addUnsentSize(next.getBodySize() - size)
	}
	switch {
	case !q.backlog.isEmpty():
		state = queueBacklogged
	case q.isClosed:
		state = queueClosed
	}
	return frames, state
}

// discard drops the frames of a closed queue.
func (q *sendQueue) discard() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.frames, q.backlog, q.queuedBytes = nil, backlog{}, 0
	if q.totalUnsentSize != nil {
		q.totalUnsentSize.Add(-q.unsentSize.Load())
		q.totalUnsentSize = nil
	}
}

// tryReturnToken takes the caller's write token, unless the queue has frames or is closed.
func (q *sendQueue) tryReturnToken() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasToken = len(q.frames) == 0 && q.backlog.isEmpty() && !q.isClosed
	return q.hasToken
}

// close drops later messages, and reports whether the caller has acquired the write token.
func (q *sendQueue) close() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	return q.takeToken()
}

func (q *sendQueue) takeToken() bool {
	hadToken := q.hasToken
	q.hasToken = false
	return hadToken
}
