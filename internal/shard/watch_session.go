package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// sessionTimeout is how long a session outlives the answer to its last poll. It equals the time for
	// which an offer lasts, so a client that has died delays an entry once, however many watches it has.
	sessionTimeout  = reservationTimeout
	maxSessionCount = 64 << 10
	// sessionOverhead is about the size of a session with its poll and timers, without the watches.
	sessionOverhead = 512
)

// watchSession holds the watches of one client, which share one long poll. See wire.WatchRequest.
type watchSession struct {
	id, sequence uint64
	clockOffset  time.Duration // The client's clock minus the loop's, less the latency of the last request.
	watches      map[uint64]*watch
	events       wire.WatchResponse // Not sent yet.
	poll         rpc.Call           // Its Request is nil once it is answered.
	timerCount   int                // Only the latest timer acts.
}

func (l *leader) handleWatch(r request, received *wire.WatchRequest) {
	session := l.watches.sessions[received.SessionId]
	switch {
	case session != nil && received.Sequence <= session.sequence:
		return // A duplicate, whose first copy gets the answer.
	case session != nil && received.Sequence == session.sequence+1:
		l.answerPoll(session)
	case session != nil || received.Sequence != 1:
		l.closeSession(session)
		r.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "shard %d lacks the requests of watch session %x before %d",
			l.config.Group, received.SessionId, received.Sequence))
		return
	case len(l.watches.sessions) >= maxSessionCount || !l.hasWatchMemory():
		l.refuseAsOverloaded(r, "watch sessions")
		return
	default:
		session = &watchSession{id: received.SessionId, watches: map[uint64]*watch{}}
		l.watches.sessions[session.id] = session
		l.chargeWatchMemory(sessionOverhead)
	}
	session.sequence, session.clockOffset = received.Sequence, time.Duration(received.Clock)-l.config.Loop.Now()
	// The received request aliases its whole frame.
	session.poll = rpc.Call{Request: &wire.Request{Id: r.Request.Id}, Responder: r.Responder}
	l.setSessionTimer(session, rpc.WatchPollTimeout, l.answerPoll)
	for _, id := range received.RemovedIds {
		l.removeWatch(session.watches[id])
	}
	for _, added := range received.Added {
		l.addWatch(session, added)
	}
	if session.hasEvents() {
		l.deferEvents(session)
	}
	l.startConfirmation(session, received.IdsToConfirm)
}

func (s *watchSession) hasEvents() bool {
	return len(s.events.FiredIds)+len(s.events.RefusedIds)+len(s.events.ConfirmedIds) > 0
}

// deferEvents answers the poll of session with all events of the current batch.
func (l *leader) deferEvents(session *watchSession) {
	l.config.Loop.Defer(func() {
		if l.isCurrent() && session.hasEvents() {
			l.answerPoll(session)
		}
	})
}

// answerPoll does nothing if no poll is pending. The next one then gets the events.
func (l *leader) answerPoll(session *watchSession) {
	if session.poll.Request != nil {
		session.poll.Reply(&wire.Response{Body: &wire.Response_Watch{Watch: &session.events}})
		session.poll, session.events = rpc.Call{}, wire.WatchResponse{}
		l.setSessionTimer(session, sessionTimeout, l.closeSession)
	}
}

// setSessionTimer replaces the timer of session. Sessions do not use the sweeper, which would keep an
// idle leader awake.
func (l *leader) setSessionTimer(session *watchSession, delay time.Duration, expire func(*watchSession)) {
	session.timerCount++
	timerCount := session.timerCount
	l.config.Loop.After(delay, func() {
		if l.isCurrent() && session.timerCount == timerCount && l.watches.sessions[session.id] == session {
			expire(session)
		}
	})
}

// closeSession removes session, which may be nil, with its watches.
func (l *leader) closeSession(session *watchSession) {
	if session != nil {
		delete(l.watches.sessions, session.id)
		l.chargeWatchMemory(-sessionOverhead)
		for _, id := range slices.Sorted(maps.Keys(session.watches)) {
			l.removeWatch(session.watches[id])
		}
	}
}

// listPolls returns the unanswered polls in a deterministic order.
func (t *watchTable) listPolls() (polls []request) {
	for _, id := range slices.Sorted(maps.Keys(t.sessions)) {
		if poll := t.sessions[id].poll; poll.Request != nil {
			polls = append(polls, request{Call: poll})
		}
	}
	return polls
}
