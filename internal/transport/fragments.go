package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/primakv/primakv/internal/bufferbudget"
)

// A frame that waits in a backlog is sent in fragments, between which other frames pass. A fragment has a frame's
// header with fragmentFlag in its length, then the size of the whole body as a big-endian uint32, then its part of it.

const (
	fragmentFlag       = 1 << 31
	fragmentPrefixSize = 4
	// maxFragmentSize takes 8 ms at 50 Mbit/s. A snapshot chunk needs no fragments.
	maxFragmentSize = 48 << 10
	// maxMediumFrameSize exceeds the size of a Raft entry with several commands.
	maxMediumFrameSize = 2 << 20
)

// sizeClass groups fragmented frames. A connection has at most one incomplete frame of each class in each direction,
// which bounds the receiver's memory, and lets the entries of a busy shard pass a large transaction.
type sizeClass int

const (
	mediumFrame sizeClass = iota
	largeFrame
	sizeClassCount
)

func getSizeClass(size int) sizeClass {
	if size > maxMediumFrameSize {
		return largeFrame
	}
	return mediumFrame
}

// mayStartFrame lets a medium frame interrupt a large one, but not the reverse. A receiver therefore never waits
// for memory while it holds a reservation.
func mayStartFrame(class sizeClass, isIncomplete [sizeClassCount]bool) bool {
	return !isIncomplete[class] && !isIncomplete[mediumFrame]
}

// newFragment copies part, which belongs to a body of bodySize bytes.
func newFragment(part []byte, bodySize int) *frameBuffer {
	fragment := frameBuffers.Get().(*frameBuffer)
	fragment.bytes = append(binary.BigEndian.AppendUint32(fragment.bytes, uint32(bodySize)), part...)
	binary.BigEndian.PutUint32(fragment.bytes, fragmentFlag|uint32(fragment.getBodySize()))
	return fragment
}

// reassembly is the reader's state of the incomplete frames of a connection.
type reassembly struct {
	// bodies has the received bytes as its length and the frame's size as its capacity, or is nil.
	bodies [sizeClassCount][]byte
	// reservation, unless it is nil, has the size of the frame that started first, and lasts until none is incomplete.
	reservation   *bufferbudget.Reservation
	watchedReader io.Reader // Of reservation.
}

func (r *reassembly) listIncomplete() [sizeClassCount]bool {
	return [sizeClassCount]bool{mediumFrame: r.bodies[mediumFrame] != nil, largeFrame: r.bodies[largeFrame] != nil}
}

// reset discards the incomplete frames and returns their memory.
func (r *reassembly) reset() {
	if r.reservation != nil {
		r.reservation.Release()
	}
	*r = reassembly{}
}

// readFragment reads the size bytes after a fragment's header. It returns the body that they complete, or nil.
func (c *connection) readFragment(reader io.Reader, size int) ([]byte, error) {
	if size <= fragmentPrefixSize {
		return nil, fmt.Errorf("%w: fragment has %d bytes, expected more than %d", errProtocol, size, fragmentPrefixSize)
	}
	var prefix [fragmentPrefixSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	bodySize := binary.BigEndian.Uint32(prefix[:])
	if err := checkFrameSize(bodySize); err != nil {
		return nil, err
	}
	return c.readPart(reader, size-fragmentPrefixSize, int(bodySize))
}

// readPart reads the next size bytes of a body of bodySize bytes. It returns that body if it is complete, or nil.
func (c *connection) readPart(reader io.Reader, size, bodySize int) ([]byte, error) {
	r, class := &c.reassembly, getSizeClass(bodySize)
	body := r.bodies[class]
	switch {
	case body == nil && !mayStartFrame(class, r.listIncomplete()), body != nil && cap(body) != bodySize:
		return nil, fmt.Errorf("%w: frame of %d bytes interrupts one of %d bytes", errProtocol, bodySize, max(cap(body), cap(r.bodies[mediumFrame])))
	case len(body)+size > bodySize:
		return nil, fmt.Errorf("%w: fragments have %d bytes, but their frame has %d", errProtocol, len(body)+size, bodySize)
	case body == nil:
		if err := c.reserveMemory(reader, bodySize); err != nil {
			return nil, err
		}
		body = make([]byte, 0, bodySize)
	}
	if r.watchedReader != nil {
		reader = r.watchedReader
	}
	if _, err := io.ReadFull(reader, body[len(body):len(body)+size]); err != nil {
		return nil, err
	}
	if body = body[:len(body)+size]; len(body) < bodySize {
		r.bodies[class] = body
		return nil, nil
	}
	r.bodies[class] = nil
	return body, nil
}
