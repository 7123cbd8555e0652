//go:build !linux

package eventloop

import (
	"errors"
	"syscall"
	"time"
)

// poller has no sockets, since this system has no epoll. Goroutines read them, and pass their input
// to the Runners.
type poller struct {
	events     []socketEvent // Always empty.
	interrupts chan struct{} // With a capacity of 1.
}

func newPoller() (*poller, error) { return &poller{interrupts: make(chan struct{}, 1)}, nil }

func (*poller) close()                                 {}
func (*poller) addDuplicate(syscall.Conn) (int, error) { return 0, errors.ErrUnsupported }
func (*poller) remove(int)                             {}
func (*poller) sleep(delay time.Duration)              { time.Sleep(delay) }
func (*poller) collectEvents()                         {}
func (p *poller) waitForEvents()                       { <-p.interrupts }

// interrupt is called at most once for each waitForEvents.
func (p *poller) interrupt() { p.interrupts <- struct{}{} }
