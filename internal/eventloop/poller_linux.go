package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// eventBatchSize is the number of events that one system call returns.
	eventBatchSize = 1024
	// minBlockingTickRate is the waits per second from which a poller blocks its thread. An idle node
	// stays below it.
	minBlockingTickRate = 500
)

// poller is the epoll set of a Ticker. Frequent waits block its thread. The others are left to the
// network poller of the Go runtime, which watches socketSet through a second epoll set, gate. That is
// disabled by any other wait, so that a packet then wakes no thread of the runtime.
type poller struct {
	socketSet   int
	interrupter int // An eventfd in socketSet. It is never read: each write is an event.
	gate, timer watchedDescriptor

	// The remaining fields belong to the goroutine that has the role of the poller.
	events              []socketEvent
	rawEvents           [eventBatchSize]unix.EpollEvent
	isGateEnabled       bool
	blocker             threadBlocker
	pollGate, readTimer func(descriptor uintptr) (isDone bool) // Allocated only once.
}

// watchedDescriptor is a descriptor for which the Go runtime can wait.
type watchedDescriptor struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
}

// watchDescriptor takes the results of a system call that creates a descriptor. Its result has to be
// closed also after an error.
func watchDescriptor(descriptor int, err error) (watchedDescriptor, error) {
	if err != nil {
		return watchedDescriptor{}, err
	}
	blockingErr := unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "poller")
	raw, err := file.SyscallConn()
	// A deadline is refused if the runtime could not add the descriptor to its own epoll set.
	err = errors.Join(blockingErr, err, file.SetReadDeadline(time.Time{}))
	return watchedDescriptor{descriptor, file, raw}, err
}

func newPoller() (*poller, error) {
	socketSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	gate, gateErr := watchDescriptor(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	timer, timerErr := watchDescriptor(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))
	interrupter, interrupterErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p := &poller{
		socketSet: socketSet, interrupter: interrupter, gate: gate, timer: timer,
		blocker: newThreadBlocker(minBlockingTickRate),
	}
	err = errors.Join(gateErr, timerErr, interrupterErr)
	if err == nil {
		err = errors.Join(
			unix.EpollCtl(gate.descriptor, unix.EPOLL_CTL_ADD, socketSet, new(unix.EpollEvent)),
			p.addDescriptor(interrupter, unix.EPOLLIN))
	}
	if err != nil {
		p.close()
		return nil, err
	}
	p.pollGate = func(uintptr) bool {
		p.collectEvents()
		return len(p.events) > 0
	}
	var expiryCount [8]byte
	p.readTimer = func(descriptor uintptr) bool {
		_, err := ReadDescriptor(descriptor, expiryCount[:])
		return err == nil
	}
	return p, nil
}

func (p *poller) close() {
	_, _ = p.gate.file.Close(), p.timer.file.Close() // They hold no data.
	closeDescriptor(p.socketSet)
	closeDescriptor(p.interrupter)
}

func (p *poller) addDescriptor(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return fmt.Errorf("add descriptor %d to epoll set %d: %w", descriptor, p.socketSet, err)
	}
	return nil
}

// addDuplicate watches and returns a duplicate of the descriptor of connection.
func (p *poller) addDuplicate(connection syscall.Conn) (int, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if controlErr != nil || err != nil {
		return 0, fmt.Errorf("duplicate a socket: %w", errors.Join(controlErr, err))
	}
	if err := p.addDescriptor(duplicate, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		closeDescriptor(duplicate)
		return 0, err
	}
	return duplicate, nil
}

func (p *poller) remove(descriptor int) {
	if err := unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_DEL, descriptor, nil); err != nil {
		panic(fmt.Sprintf("remove descriptor %d from epoll set %d: %v", descriptor, p.socketSet, err))
	}
}

// sleep returns after delay, whatever arrives meanwhile.
func (p *poller) sleep(delay time.Duration) {
	p.setGate(false)
	setTimerDescriptor(p.timer.descriptor, delay)
	_ = p.timer.raw.Read(p.readTimer) // It fails only after close.
}

// collectEvents replaces p.events, without waiting.
func (p *poller) collectEvents() {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(p.socketSet), uintptr(unsafe.Pointer(&p.rawEvents)), eventBatchSize, 0, 0, 0)
	p.storeEvents(count, errno)
}

// blockForEvents is collectEvents with a wait, and reports whether there is an event.
func (p *poller) blockForEvents(timeout time.Duration) bool {
	p.setGate(false)
	count, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.socketSet),
		uintptr(unsafe.Pointer(&p.rawEvents)), eventBatchSize, uintptr(timeout.Milliseconds()+1), 0, 0)
	p.storeEvents(count, errno)
	return len(p.events) > 0
}

// storeEvents takes the results of epoll_pwait.
func (p *poller) storeEvents(count uintptr, errno syscall.Errno) {
	p.events = p.events[:0]
	if errno == unix.EINTR {
		return
	}
	if errno != 0 {
		panic(fmt.Sprintf("poll epoll set %d: %v", p.socketSet, errno))
	}
	for _, event := range p.rawEvents[:count] {
		p.events = append(p.events, socketEvent{
			descriptor: event.Fd,
			isReadable: event.Events&unix.EPOLLIN != 0,
			isWritable: event.Events&unix.EPOLLOUT != 0,
			isHungUp:   event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0,
		})
	}
}

// waitForEvents is collectEvents, but waits for an event or an interrupt.
func (p *poller) waitForEvents() {
	if !p.blocker.tryWait(p.blockForEvents) {
		// This must precede the first collectEvents. Enabling the gate does not announce an event that
		// has arrived while it was disabled, because socketSet is never taken from its ready list.
		p.setGate(true)
		_ = p.gate.raw.Read(p.pollGate) // It fails only after close.
	}
}

func (p *poller) setGate(isEnabled bool) {
	if isEnabled == p.isGateEnabled {
		return
	}
	p.isGateEnabled = isEnabled
	var event unix.EpollEvent
	if isEnabled {
		event.Events = unix.EPOLLIN
	}
	if err := unix.EpollCtl(p.gate.descriptor, unix.EPOLL_CTL_MOD, p.socketSet, &event); err != nil {
		panic(fmt.Sprintf("set the events of epoll set %d to %#x: %v", p.socketSet, event.Events, err))
	}
}

// interrupt ends the current or the next waitForEvents. It may be called from any goroutine.
func (p *poller) interrupt() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	if _, err := WriteDescriptor(uintptr(p.interrupter), increment[:]); err != nil {
		panic(fmt.Sprintf("write to eventfd %d: %v", p.interrupter, err))
	}
}
