package eventloop

import (
	"errors"
	"io"
	"iter"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxTurnSize is the number of bytes that a Socket reads before the others get their turn.
const maxTurnSize = 128 << 10

// Socket is a stream socket whose reader runs within the ticks of a Ticker.
//
// The reader is a coroutine, so it is written like a goroutine, and may use crypto/tls. A Read that
// finds no input returns control to the tick, without the scheduler and without a thread wake-up.
type Socket struct {
	ticker *Ticker

	descriptorMutex sync.RWMutex // Prevents the use of descriptor after Close.
	descriptor      int          // -1 after Close.

	isHungUp atomic.Bool
	writable chan struct{} // With a capacity of 1.
	handoff  chan struct{} // Makes the goroutine of RunReader resume the reader. With a capacity of 1.

	// Guarded by ticker.mutex.
	isAwaitingInput bool // The reader is suspended until the next event.
	hasEvent        bool // An event has arrived while it was not.
	load            senderLoad

	// The remaining fields belong to the reader, and to the goroutine that resumes it.
	resume           func() (suspension, bool)
	suspend          func(suspension) bool
	turnSize         int  // The bytes read since the reader was resumed.
	isDrained        bool // The latest read has taken all input, so an event will announce more.
	hasEnded         bool
	turnRequestCount int
}

// suspension is the reason for which a reader returns control.
type suspension int

const (
	awaitInput suspension = iota
	awaitTurn
	leaveTick
)

// socketEvent is a change of a socket's state. An event is not repeated while that state lasts.
type socketEvent struct {
	descriptor                       int32
	isReadable, isWritable, isHungUp bool
}

// AddSocket returns a Socket on a duplicate of the descriptor of connection. The caller then closes
// connection, or the network poller of the Go runtime would wake a thread for each packet. It fails
// with errors.ErrUnsupported on a system without epoll.
func (t *Ticker) AddSocket(connection syscall.Conn) (*Socket, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopping {
		return nil, net.ErrClosed
	}
	descriptor, err := t.poller.addDuplicate(connection)
	if err != nil {
		return nil, err
	}
	s := &Socket{
		ticker: t, descriptor: descriptor,
		writable: make(chan struct{}, 1), handoff: make(chan struct{}, 1),
	}
	t.sockets[int32(descriptor)] = s
	return s, nil
}

// RunReader calls read, which may call Read, and returns once that has returned.
func (s *Socket) RunReader(read func()) {
	s.resume, _ = iter.Pull(func(suspend func(suspension) bool) { // It always runs to its end.
		s.suspend = suspend
		read()
	})
	for !s.hasEnded {
		s.resumeReader()
		<-s.handoff
	}
}

// LeaveTick is called by the reader before it blocks on anything but Read. It continues on the
// goroutine of RunReader, until Read suspends it.
func (s *Socket) LeaveTick() { s.suspend(leaveTick) }

// RecordRequests is called by the reader, for the load that selects the interval of the ticks.
func (s *Socket) RecordRequests(count int) { s.turnRequestCount += count }

// resumeReader runs the reader until it is suspended, and arranges its next turn.
func (s *Socket) resumeReader() {
	s.turnSize, s.turnRequestCount = 0, 0
	reason, isRunning := s.resume()
	s.hasEnded = !isRunning
	t := s.ticker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inputSize += s.turnSize
	t.controller.meter.inputSize += s.turnSize
	t.controller.recordRequests(&s.load, s.turnRequestCount)
	switch {
	case s.hasEnded || reason == leaveTick || s.descriptor < 0:
		s.handoff <- struct{}{}
	case reason == awaitTurn || s.hasEvent:
		s.hasEvent = false
		t.readers.push(s)
		t.wakePoller()
	default:
		s.isAwaitingInput = true
	}
}

// handleEvent requires ticker.mutex.
func (s *Socket) handleEvent(event socketEvent) {
	if event.isHungUp {
		s.isHungUp.Store(true)
	}
	if event.isWritable || event.isHungUp {
		s.wakeWriter()
	}
	switch {
	case !event.isReadable && !event.isHungUp:
	case s.isAwaitingInput:
		s.isAwaitingInput = false
		s.ticker.readers.push(s)
	default:
		s.hasEvent = true
	}
}

func (s *Socket) wakeWriter() {
	select {
	case s.writable <- struct{}{}:
	default:
	}
}

// Read implements io.Reader for the reader.
func (s *Socket) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if s.isDrained {
			s.suspend(awaitInput)
		} else if s.turnSize >= maxTurnSize {
			s.suspend(awaitTurn)
		}
		part := buffer[:min(len(buffer), maxTurnSize-s.turnSize)]
		count, err := s.transfer(ReadDescriptor, part)
		isEmpty := errors.Is(err, syscall.EAGAIN)
		// One event may have announced both the last bytes and the end of the stream.
		s.isDrained = isEmpty || count > 0 && count < len(part) && !s.isHungUp.Load()
		s.turnSize += count
		switch {
		case isEmpty:
		case err == nil && count == 0:
			return 0, io.EOF
		default:
			return count, err
		}
	}
	return 0, nil
}

// TryWrite writes a prefix of buffer. It fails with syscall.EAGAIN if the socket accepts nothing.
func (s *Socket) TryWrite(buffer []byte) (int, error) { return s.transfer(WriteDescriptor, buffer) }

// Write implements io.Writer for one goroutine at a time, which must not be running a tick.
func (s *Socket) Write(buffer []byte) (int, error) {
	writtenSize := 0
	for writtenSize < len(buffer) {
		count, err := s.TryWrite(buffer[writtenSize:])
		writtenSize += count
		if errors.Is(err, syscall.EAGAIN) {
			<-s.writable
		} else if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// CloseWrite ends the stream that the peer reads.
func (s *Socket) CloseWrite() error {
	_, err := s.transfer(func(descriptor uintptr, _ []byte) (int, error) {
		return 0, shutDownWrites(int(descriptor))
	}, nil)
	return err
}

func (s *Socket) transfer(call func(uintptr, []byte) (int, error), buffer []byte) (int, error) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return call(uintptr(s.descriptor), buffer)
}

// Close makes the current and later calls of Read and Write fail with net.ErrClosed. It may be
// called repeatedly, and from any goroutine.
func (s *Socket) Close() {
	t := s.ticker
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	if s.descriptor < 0 {
		return
	}
	defer closeDescriptor(s.descriptor) // It may send a packet, so it follows the release of t.mutex.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.poller.remove(s.descriptor)
	delete(t.sockets, int32(s.descriptor))
	s.descriptor = -1
	s.wakeWriter()
	if s.isAwaitingInput {
		s.isAwaitingInput = false
		s.handoff <- struct{}{}
	}
	if t.isStopping {
		t.wakePoller()
	}
}
