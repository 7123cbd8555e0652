package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const linkCallTimeout = 5 * time.Second

// slowLink delivers the responses of node a in order, and is transferring while one is in transit.
type slowLink struct {
	*fakeCluster
	backlogDelay time.Duration // The least delay of each response.
	busyUntil    time.Duration
	failsAt      time.Duration
	getQueueTime func(*wire.Request) time.Duration // May be nil.
}

func newSlowLink(isClient bool) *slowLink {
	l := &slowLink{fakeCluster: newCluster(), failsAt: time.Hour}
	l.router = router.New(router.Config{Loop: l, Sender: l, IsClient: isClient})
	l.router.SetClusterMap(l.clusterMap)
	l.call(newRead(), linkCallTimeout)
	l.router.GetTimestamp(0, linkCallTimeout, func(keyspace.Timestamp, *wire.Error) {})
	l.Advance(time.Second)
	return l
}

func (l *slowLink) SendRequest(address string, request *wire.Request) {
	if address != "a" {
		l.fakeCluster.SendRequest(address, request)
		return
	}
	call := rpc.Call{Request: request.CloneVT(), Responder: l}
	l.sent = append(l.sent, sentRequest{address, call.Request})
	delay := oneWayDelay
	if l.getQueueTime != nil {
		delay += l.getQueueTime(request)
	}
	l.After(delay, func() { l.serve(address, call) })
}

func (l *slowLink) Respond(response *wire.Response) {
	if l.busyUntil = max(l.busyUntil, l.Now()+l.backlogDelay) + time.Microsecond; l.busyUntil < l.failsAt {
		l.After(l.busyUntil-l.Now(), func() { l.router.HandleResponses("a", []*wire.Response{response}) })
	}
}

func (l *slowLink) GetIdleTime(address string) (time.Duration, bool) {
	return max(l.Now()-min(l.busyUntil, l.failsAt), 0), address == "a"
}

func (l *slowLink) serveLargeReads(serviceTime, transferTime time.Duration) {
	l.serveRead = func(call rpc.Call) {
		l.After(serviceTime, func() {
			l.busyUntil = max(l.busyUntil, l.Now()) + transferTime
			call.Reply(new(wire.Response))
		})
	}
}

func TestCallsOutlastTheirTimeoutWhileResponsesArrive(t *testing.T) {
	for _, isClient := range []bool{false, true} {
		l := newSlowLink(isClient)
		l.serveLargeReads(0, 8*time.Second)
		first, second := l.call(newRead(), linkCallTimeout), l.call(newRead(), linkCallTimeout)
		timestampCount := 0
		for range 20 {
			l.Advance(time.Second)
			require.False(t, l.router.IsUnreachable(1))
			l.router.GetTimestamp(0, linkCallTimeout, func(_ keyspace.Timestamp, failure *wire.Error) {
				require.Nil(t, failure)
				timestampCount++
			})
		}
		l.Advance(time.Second)
		requireSuccess(t, first, second)
		require.Equal(t, 20, timestampCount)
		require.Equal(t, 3, l.countSent(isRead), "newSlowLink sends one read, and none is repeated")
	}
}

func TestUnansweredCallTimesOutOnABusyLink(t *testing.T) {
	for _, backlogDelay := range []time.Duration{100 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		l := newSlowLink(false)
		l.backlogDelay, l.busyUntil, l.serveRead = backlogDelay, l.Now()+backlogDelay, func(rpc.Call) {}
		startedAt, read := l.Now(), l.call(newRead(), linkCallTimeout)
		for l.Now() < startedAt+linkCallTimeout+backlogDelay+100*time.Millisecond {
			l.router.CallNode("a", router.NewMapRequest(), longTimeout, func(*wire.Response) {})
			l.Advance(50 * time.Millisecond)
		}
		requireCode(t, wire.ErrorCode_UNAVAILABLE, read)
	}
}

func TestCallTimesOutOnceItsResponseStopsArriving(t *testing.T) {
	const transferTime = 10 * time.Second
	l := newSlowLink(false)
	l.serveLargeReads(0, time.Minute)
	l.failsAt = l.Now() + transferTime
	read := l.call(newRead(), linkCallTimeout)
	l.Advance(transferTime)
	require.Nil(t, read.response)
	l.Advance(linkCallTimeout)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, read)
	require.True(t, l.router.IsUnreachable(1))
}

// relayOrigin records the codes of its responses.
type relayOrigin struct{ codes []wire.ErrorCode }

func (o *relayOrigin) Respond(response *wire.Response) {
	o.codes = append(o.codes, response.Error.GetCode())
}

func TestRelayReportsProgressWhileAResponseArrives(t *testing.T) {
	l, origin := newSlowLink(false), new(relayOrigin)
	l.serveLargeReads(time.Second, 10*time.Second)
	request := newRead()
	request.Id, request.Relay = 1, true
	l.router.Relay(rpc.Call{Request: request, Responder: origin})
	for range 4 {
		origin.codes = nil
		l.Advance(rpc.MaxQueueTime)
		require.Contains(t, origin.codes, wire.ErrorCode_QUEUED)
	}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNSPECIFIED, origin.codes[len(origin.codes)-1])
}

func TestCallsOutlastTheirTimeoutWhileTheLeaderServesAFullConnection(t *testing.T) {
	const readCount = 30
	l := newSlowLink(true)
	l.backlogDelay, l.busyUntil = 3*time.Second, l.Now()+3*time.Second
	servedAt := l.Now()
	l.getQueueTime = func(request *wire.Request) time.Duration {
		if request.Group != 1 {
			return 0
		}
		if servedAt = max(servedAt, l.Now()) + time.Microsecond; isRead(request) {
			servedAt += time.Second
		}
		return servedAt - l.Now()
	}
	var reads []*result
	for range readCount {
		reads = append(reads, l.call(newRead(), linkCallTimeout))
	}
	l.Advance(2 * readCount * time.Second)
	requireSuccess(t, reads...)
}

func TestCallOutlastsItsTimeoutWhileTheNewLeadersAnswerIsInTransit(t *testing.T) {
	l := newSlowLink(true)
	l.elect("b")
	l.call(newRead(), linkCallTimeout)
	l.Advance(time.Second)
	l.elect("a")
	l.busyUntil = l.Now() + 20*time.Second
	read := l.call(newRead(), linkCallTimeout)
	l.Advance(21 * time.Second)
	requireSuccess(t, read)
}
