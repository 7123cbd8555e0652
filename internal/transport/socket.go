package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
)

// directSocket is a TCP socket whose Read and tryWrite use its descriptor directly. Each of the two
// serves one goroutine at a time.
type directSocket struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write socketOperation
}

// socketOperation holds the argument and the results of attempt, which is allocated only once.
type socketOperation struct {
	attempt func(descriptor uintptr) (isDone bool)
	buffer  []byte
	count   int
	err     error
}

// wrapSocket returns a *directSocket if socket and the operating system support one, or else socket.
func wrapSocket(socket net.Conn) net.Conn {
	tcp, ok := getTCPSocket(socket)
	if !ok || !supportsDirectSockets {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	s := &directSocket{TCPConn: tcp, raw: raw}
	s.read.attempt = func(descriptor uintptr) bool {
		s.read.count, s.read.err = readDescriptor(descriptor, s.read.buffer)
		return !errors.Is(s.read.err, syscall.EAGAIN)
	}
	s.write.attempt = func(descriptor uintptr) bool {
		s.write.count, s.write.err = writeDescriptor(descriptor, s.write.buffer)
		return true
	}
	return s
}

// Read implements io.Reader.
func (s *directSocket) Read(buffer []byte) (int, error) {
	count, err := s.read.run(s.raw.Read, buffer)
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// tryWrite is Write, but fails instead of waiting for space in the socket's buffer.
func (s *directSocket) tryWrite(buffer []byte) (int, error) {
	count, err := s.write.run(s.raw.Write, buffer)
	if err == nil && count < len(buffer) {
		return count, io.ErrShortWrite
	}
	return count, err
}

func (o *socketOperation) run(poll func(attempt func(uintptr) bool) error, buffer []byte) (int, error) {
	o.buffer, o.count, o.err = buffer, 0, nil
	err := poll(o.attempt)
	o.buffer = nil
	return o.count, cmp.Or(err, o.err)
}
