// Package transport implements the contracts of package rpc on TCP, with or without TLS.
//
// A connection starts as an HTTP/1.1 Upgrade of a request for Path, so it shares a node's only
// listener with the HTTP endpoints. After that, each direction consists of frames: three big-endian uint32
// (the length and the frameTimes) and an encoded wire.Frame. A Pool sends requests and Raft messages;
// a Server sends responses. On a busy link, streams of messages take turns, and large frames travel in fragments.
//
// Sending never blocks. Any failure closes only the affected connection and drops its queued
// messages, and a Pool reports this to its Receiver after the last message that it dropped.
package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/internal/decode"
	"github.com/primakv/primakv/internal/wire"
)

// MaxFrameSize is the limit on the encoded size of a wire.Frame, and so of one message.
const MaxFrameSize = 32 << 20

// maxRequestSize leaves room in a frame for a Raft message that replicates any request.
const maxRequestSize = MaxFrameSize - 1<<20

// getSizeLimit returns the limit on the encoded size of one message in field.
func getSizeLimit(field protowire.Number) int {
	if field == requestField {
		return maxRequestSize
	}
	return MaxFrameSize
}

const frameHeaderSize = 12

// The field numbers of wire.Frame.
const (
	requestField     protowire.Number = 1
	responseField    protowire.Number = 2
	raftMessageField protowire.Number = 3
	senderField      protowire.Number = 4
)

var (
	errProtocol     = errors.New("protocol violation")
	errStalledFrame = errors.New("the peer has stopped within a frame whose memory other connections need")
	errTooLarge     = errors.New("message too large")
)

// message is the value, or an element, of a field of wire.Frame.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// appendMessage adds body, whose encoding has size bytes, to frame, which starts with a header, and
// updates that header. This is valid because a protobuf message is the concatenation of its fields.
func appendMessage(frame []byte, field protowire.Number, body message, size int) []byte {
	frame = protowire.AppendTag(frame, field, protowire.BytesType)
	frame = protowire.AppendVarint(frame, uint64(size))
	return updateHeader(appendBody(frame, body, size))
}

// appendBody adds the encoding of body, which has size bytes, to buffer.
func appendBody(buffer []byte, body message, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	if written, err := body.MarshalToSizedBufferVT(buffer[start:]); err != nil || written != size {
		panic(fmt.Sprintf("encoded %d bytes of %T, expected %d: %v", written, body, size, err))
	}
	return buffer
}

func updateHeader(frame []byte) []byte {
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	return frame
}

func setTimes(header []byte, times frameTimes) {
	binary.BigEndian.PutUint32(header[4:], uint32(times.sentAt))
	binary.BigEndian.PutUint32(header[8:], uint32(times.echo))
}

func getTimes(header []byte) frameTimes {
	return frameTimes{frameTime(binary.BigEndian.Uint32(header[4:])), frameTime(binary.BigEndian.Uint32(header[8:]))}
}

func checkFrameSize(size uint32) error {
	if size > MaxFrameSize {
		return fmt.Errorf("%w: frame has %d bytes, the limit is %d", errProtocol, size, MaxFrameSize)
	}
	return nil
}

// readBody reads what follows a header with length. It returns nil for a fragment that completes no frame.
func (c *connection) readBody(reader io.Reader, length uint32) ([]byte, error) {
	size := length &^ fragmentFlag
	switch err := checkFrameSize(size); {
	case err != nil:
		return nil, err
	case length&fragmentFlag != 0:
		return c.readFragment(reader, int(size))
	case size > targetFrameSize:
		return c.readPart(reader, int(size), int(size))
	}
	return c.readSmallFrame(reader, int(size))
}

// NewFrameDecoder returns a function that decodes the next frame of one direction of a connection, for a proxy
// that observes it. The result for a fragment is empty, unless that completes a frame.
func NewFrameDecoder() func(io.Reader) (*wire.Frame, error) { return new(connection).readFrame }

// readFrame decodes one frame into a new buffer, which the messages alias. A fragment that completes no frame
// yields an empty one. It returns io.EOF only before a header.
func (c *connection) readFrame(reader io.Reader) (*wire.Frame, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length, times, now := binary.BigEndian.Uint32(header[:]), getTimes(header[:]), time.Since(clockOrigin)
	c.pacer.recordRead(times, now)
	c.activity.beginBody(length, times, now)
	buffer, err := c.readBody(reader, length)
	c.activity.isInBody = false
	if err == nil {
		err = c.waitForHandler(len(buffer))
	}
	c.releaseSmallFrame()
	if c.reassembly.listIncomplete() == [sizeClassCount]bool{} {
		c.reassembly.reset()
	}
	if err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, fmt.Errorf("read frame of %d bytes: %w", length&^fragmentFlag, err)
	}
	size := len(buffer)
	frame := &wire.Frame{}
	if err := checkMessageCount(buffer); err != nil {
		return nil, fmt.Errorf("%w: frame of %d bytes: %w", errProtocol, size, err)
	}
	if err := decode.Frame(frame, buffer); err != nil {
		return nil, fmt.Errorf("%w: malformed frame of %d bytes: %w", errProtocol, size, err)
	}
	if size > maxRequestSize && len(frame.Requests) > 0 {
		return nil, fmt.Errorf("%w: frame of requests has %d bytes, the limit is %d", errProtocol, size, maxRequestSize)
	}
	return frame, nil
}
