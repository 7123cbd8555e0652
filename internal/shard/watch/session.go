package watch

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// sessionTimeout is how long a session outlives the answer to its last poll. It equals the time for
	// which an offer lasts, so a client that has died delays an entry once, however many watches it has.
	sessionTimeout  = OfferTimeout
	maxSessionCount = 64 << 10
	// sessionOverhead is about the size of a session with its poll and timers, without the watches.
	sessionOverhead = 512
)

// watchSession holds the watches of one client, which share one long poll. See wire.WatchRequest.
type watchSession struct {
	id, sequence   uint64
	clockOffset    time.Duration // The client's clock minus the loop's, less the latency of the last request.
	minClockOffset time.Duration // At most the clockOffset with which any pending check was scheduled.
	watches        map[uint64]*watch
	events         wire.WatchResponse // Not sent yet.
	poll           rpc.Call           // Its Request is nil once it is answered.
	timerCount     int                // Only the latest timer acts.
}

// The errors of HandlePoll.
var (
	ErrSequenceGap     = errors.New("earlier requests of the session are missing")
	ErrTooManySessions = errors.New("the table has no memory for another session")
)

// HandlePoll serves received, the body of call, and returns the number of watches that it has refused. It answers
// call later, unless it returns an error.
func (t *Table) HandlePoll(call rpc.Call, received *wire.WatchRequest) (refusedCount int, err error) {
	session := t.sessions[received.SessionId]
	switch {
	case session != nil && received.Sequence <= session.sequence:
		return 0, nil // A duplicate, whose first copy gets the answer.
	case session != nil && received.Sequence == session.sequence+1:
		t.answerPoll(session)
	case session != nil || received.Sequence != 1:
		t.closeSession(session)
		return 0, ErrSequenceGap
	case len(t.sessions) >= maxSessionCount || !t.budget.hasRoom():
		return 0, ErrTooManySessions
	default:
		session = &watchSession{id: received.SessionId, minClockOffset: math.MaxInt64, watches: map[uint64]*watch{}}
		t.sessions[session.id] = session
		t.budget.charge(sessionOverhead)
	}
	session.sequence = received.Sequence
	t.setCallerClock(session, time.Duration(received.Clock))
	// The received request aliases its whole frame.
	session.poll = rpc.Call{Request: &wire.Request{Id: call.Request.Id}, Responder: call.Responder}
	t.setSessionTimer(session, rpc.WatchPollTimeout, t.answerPoll)
	for _, id := range received.RemovedIds {
		t.removeWatch(session.watches[id])
	}
	for _, added := range received.Added {
		if !t.addWatch(session, added) {
			refusedCount++
		}
	}
	if session.hasEvents() {
		t.deferEvents(session)
	}
	t.startConfirmation(session, received.IdsToConfirm)
	return refusedCount, nil
}

func (s *watchSession) hasEvents() bool {
	return len(s.events.FiredIds)+len(s.events.RefusedIds)+len(s.events.ConfirmedIds) > 0
}

// deferEvents answers the poll of session with all events of the current batch.
func (t *Table) deferEvents(session *watchSession) {
	t.loop.Defer(func() {
		if !t.isClosed && session.hasEvents() {
			t.answerPoll(session)
		}
	})
}

// answerPoll does nothing if no poll is pending. The next one then gets the events.
func (t *Table) answerPoll(session *watchSession) {
	if session.poll.Request != nil {
		session.poll.Reply(&wire.Response{Body: &wire.Response_Watch{Watch: &session.events}})
		session.poll, session.events = rpc.Call{}, wire.WatchResponse{}
		t.setSessionTimer(session, sessionTimeout, t.closeSession)
	}
}

// setSessionTimer replaces the timer of session. Sessions do not use the sweeper, which would keep an
// idle leader awake.
func (t *Table) setSessionTimer(session *watchSession, delay time.Duration, expire func(*watchSession)) {
	session.timerCount++
	timerCount := session.timerCount
	t.loop.After(delay, func() {
		if !t.isClosed && session.timerCount == timerCount && t.sessions[session.id] == session {
			expire(session)
		}
	})
}

// closeSession removes session, which may be nil, with its watches.
func (t *Table) closeSession(session *watchSession) {
	if session != nil {
		delete(t.sessions, session.id)
		t.budget.charge(-sessionOverhead)
		for _, id := range slices.Sorted(maps.Keys(session.watches)) {
			t.removeWatch(session.watches[id])
		}
	}
}
