package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// guardedMachine is a StateMachine that closes the one it wraps when a read of a damaged table interrupts
// it. From then on it discards entries and redirects calls.
type guardedMachine struct {
	replica       *replica
	wrapped       StateMachine // nil if its opening was interrupted.
	isLeading     bool
	isClosed      bool
	isInterrupted atomic.Bool // May be set outside the loop.
	progress      progress
	disconnection disconnection
	lastWrite     lastCountedWrite // The loop must not use it during a background apply.
}

// catch reports whether work ran to its end. It may be called outside the loop.
func (g *guardedMachine) catch(work func()) bool {
	hasReturned := false
	defer func() {
		if hasReturned {
			return
		}
		if value := recover(); value != nil {
			g.replica.handlePanic(value)
		}
	}()
	err := engine.CatchDamage(work)
	hasReturned = true
	if err != nil {
		g.isInterrupted.Store(true)
	}
	return err == nil
}

func (g *guardedMachine) closeIfInterrupted() {
	if g.isInterrupted.Load() {
		g.Close()
	}
}

// run calls method unless the machine is closed, and reports whether it ran to its end.
func (g *guardedMachine) run(method func()) bool {
	isComplete := g.isOpen() && g.catch(method)
	g.closeIfInterrupted()
	return isComplete
}

// isOpen is false for the nil machine of an empty replica.
func (g *guardedMachine) isOpen() bool { return g != nil && !g.isClosed && !g.isInterrupted.Load() }

// Close may be called repeatedly, and while leading.
func (g *guardedMachine) Close() {
	if !g.isClosed && g.wrapped != nil {
		g.StopLeading()
		g.replica.runWhenMachineIsIdle(g.wrapped.Close)
	}
	g.isClosed = true
}

func (g *guardedMachine) StartLeading() {
	g.run(func() {
		g.isLeading = true
		g.wrapped.StartLeading()
	})
}

func (g *guardedMachine) StopLeading() {
	if g.isLeading {
		g.isLeading = false
		g.wrapped.StopLeading()
	}
}

func (g *guardedMachine) Apply(data []byte, isLocal bool) {
	g.run(func() { g.wrapped.Apply(data, isLocal) })
}

func (g *guardedMachine) Prefetch(requests []*wire.Request) {
	g.run(func() { g.wrapped.Prefetch(requests) })
}

// CanServe is true for a closed machine, so that request is redirected.
func (g *guardedMachine) CanServe(request *wire.Request) bool {
	canServe := true
	g.run(func() { canServe = g.wrapped.CanServe(request) })
	return canServe
}

func (g *guardedMachine) HandleCall(call rpc.Call) {
	if err := call.Request.CheckLoggedBody(); err != nil { // It would stop every follower.
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the request needs a later release on the nodes: %v", err))
	} else if !g.run(func() { g.wrapped.HandleCall(call) }) {
		g.replica.worker.redirect(call, 0)
	}
}

func (g *guardedMachine) TakeProposal() (data []byte) {
	g.run(func() { data = g.wrapped.TakeProposal() })
	return data
}

func (g *guardedMachine) NeedsCheckpoint() bool { return g.isOpen() && g.wrapped.NeedsCheckpoint() }

func (g *guardedMachine) IsFull() bool { return g.isOpen() && g.wrapped.IsFull() }

func (g *guardedMachine) allowSkipping() {
	if partial, ok := g.wrapped.(PartialApplier); ok {
		partial.AllowSkipping()
	}
}

// hasSkipped is false unless the machine is open.
func (g *guardedMachine) hasSkipped() bool {
	if !g.isOpen() {
		return false
	}
	partial, ok := g.wrapped.(PartialApplier)
	return ok && partial.HasSkipped()
}

// MachineLoop is the loop of one state machine. Its callbacks and work may read a damaged table.
type MachineLoop struct {
	eventloop.Loop
	machine *guardedMachine
}

// Run calls, on the loop, a callback of the state machine that was not scheduled through l.
func (l MachineLoop) Run(callback func()) {
	l.machine.closeIfInterrupted()
	l.machine.catch(callback)
	l.machine.closeIfInterrupted()
}

// Post implements eventloop.Loop.
func (l MachineLoop) Post(callback func()) { l.Loop.Post(func() { l.Run(callback) }) }

// Dispatch implements eventloop.Loop.
func (l MachineLoop) Dispatch(callback func()) { l.Loop.Dispatch(func() { l.Run(callback) }) }

// Defer implements eventloop.Loop.
func (l MachineLoop) Defer(callback func()) { l.Loop.Defer(func() { l.Run(callback) }) }

// After implements eventloop.Loop.
func (l MachineLoop) After(delay time.Duration, callback func()) {
	l.Loop.After(delay, func() { l.Run(callback) })
}

// Go implements eventloop.Loop. If work is interrupted, the state machine is closed before done.
// work must be short: the node is blocked while it exceeds health.ProgressTimeoutTicks.
func (l MachineLoop) Go(work, done func()) {
	startTick := l.machine.progress.beginWork()
	l.Loop.Go(func() { l.machine.catch(work) }, func() {
		l.machine.progress.endWork(startTick)
		l.Run(done)
	})
}

func (r *replica) getMachineLoop() MachineLoop { return MachineLoop{r.worker.loop, r.machine} }
