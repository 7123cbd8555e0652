package router

import (
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/wire"
)

// GetWindow returns the window that counts the calls to group, which must exist. The router itself
// holds no call back.
func (r *Router) GetWindow(group keyspace.GroupID) *loadcontrol.Window {
	return r.findRoute(group).window
}

// enterWindow counts c only at its first dispatch. A leader answers a lock waiter with BLOCKED every rpc.MaxWait,
// and the repeats of enough waiters would keep the window of an idle shard full.
func (c *call) enterWindow() {
	if !c.hasEnteredWindow && loadcontrol.IsNewWork(c.request) {
		c.isInWindow, c.hasEnteredWindow = true, true
		c.route.window.Enter()
	}
}

func (c *call) leaveWindow() {
	if c.isInWindow {
		c.isInWindow = false
		c.route.window.Leave()
	}
}

// recordDequeue records that the leader has taken c from its queue and sent response.
func (c *call) recordDequeue(response *wire.Response, now time.Duration) {
	if c.isInWindow {
		c.route.window.RecordResponse(c.sentAt, response)
	} else if loadcontrol.IsUrgent(c.request) {
		return
	}
	c.route.latestDequeuedSend, c.route.latestDequeueAt = max(c.route.latestDequeuedSend, c.sentAt), now
	c.leaveQueue()
}

// leaveQueue is leaveWindow for a call that may continue to wait.
func (c *call) leaveQueue() {
	if c.isInWindow && c.request.GetPrewrite() == nil {
		c.beginReadWait()
	}
	c.leaveWindow()
}

// NotifyOnLockWait calls notify once if the Call of request is reported to wait for a lock.
func (r *Router) NotifyOnLockWait(request *wire.Request, notify func()) {
	if call := r.calls.find(request.Id); call != nil && call.request == request {
		call.onLockWait = notify
	}
}

// recordLockWait also counts a forwarded request, which is in no window, and a commit's request behind a lasting lock.
func (c *call) recordLockWait() {
	c.beginReadWait()
	if notify := c.onLockWait; notify != nil {
		c.onLockWait = nil
		notify()
	}
}

func (c *call) beginReadWait() {
	if !c.isWaitingRead {
		c.isWaitingRead = true
		c.route.window.BeginReadWait()
	}
}

func (c *call) endReadWait() {
	if c.isWaitingRead {
		c.isWaitingRead = false
		c.route.window.EndReadWait()
	}
}

// leaveWindowIfOvertaken stops counting a call that has left the leader's queue without a response.
// Calls that wait for a lock would otherwise fill the window.
func (c *call) leaveWindowIfOvertaken() {
	if c.route.latestDequeuedSend > c.sentAt {
		c.leaveQueue()
	}
}
