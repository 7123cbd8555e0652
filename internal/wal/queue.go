package wal

// maxRetainedQueueSize bounds the buffer that is kept after a burst.
const maxRetainedQueueSize = 4 << 20

// frameQueue is a sequence of bytes that refers to its large parts. Their owners retain them until the sync anyway,
// and a buffer that grows would hold each of them several times.
type frameQueue struct {
	buffer     []byte
	largeParts []largePart // In order.
	largeSize  int         // The bytes of largeParts.
}

// largePart is data that precedes frameQueue.buffer[offset:].
type largePart struct {
	offset int
	data   []byte
}

func (q *frameQueue) getSize() int { return len(q.buffer) + q.largeSize }

func (q *frameQueue) appendPart(part []byte) {
	if len(part) <= MaxCopiedPartSize {
		q.buffer = append(q.buffer, part...)
	} else {
		q.largeParts, q.largeSize = append(q.largeParts, largePart{offset: len(q.buffer), data: part}), q.largeSize+len(part)
	}
}

// writeTo writes the bytes of q to destination, from position onward.
func (q *frameQueue) writeTo(destination *segment, position Position) error {
	offset := 0
	write := func(data []byte) error {
		if len(data) == 0 {
			return nil
		}
		start := position
		position += Position(len(data))
		return destination.write(data, start)
	}
	for _, part := range q.largeParts {
		if err := write(q.buffer[offset:part.offset]); err != nil {
			return err
		}
		if err := write(part.data); err != nil {
			return err
		}
		offset = part.offset
	}
	return write(q.buffer[offset:])
}

// reset empties q, and keeps a small buffer.
func (q *frameQueue) reset() {
	buffer := q.buffer[:0]
	if cap(buffer) > maxRetainedQueueSize {
		buffer = nil
	}
	*q = frameQueue{buffer: buffer}
}
