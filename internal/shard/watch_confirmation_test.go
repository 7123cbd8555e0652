package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// confirmingClient is one session that always has a poll pending.
type confirmingClient struct {
	*harness
	sequence, answeredSequence uint64
	firedIDs, confirmedIDs     []uint64
}

func (c *confirmingClient) Respond(response *wire.Response) {
	require.Nil(c.t, response.Error)
	c.answeredSequence, c.firedIDs = response.Id, append(c.firedIDs, response.GetWatch().FiredIds...)
	c.confirmedIDs = append(c.confirmedIDs, response.GetWatch().ConfirmedIds...)
}

func (c *confirmingClient) poll(request *wire.WatchRequest) {
	c.sequence++
	request.SessionId, request.Sequence = 1, c.sequence
	c.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: c.sequence, Body: &wire.Request_Watch{Watch: request}}, Responder: c})
}

// addAndConfirm adds watch, with a range of prefix, and requests its confirmation.
func (c *confirmingClient) addAndConfirm(watch *wire.Watch, prefix string) {
	start := []byte(localTag + prefix)
	watch.Range = &wire.KeyRange{Start: start, End: keyspace.PrefixEnd(start)}
	c.poll(&wire.WatchRequest{Added: []*wire.Watch{watch}, IdsToConfirm: []uint64{watch.Id}})
	c.replicate()
}

func (c *confirmingClient) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		c.loop.Advance(time.Millisecond)
		if c.replicate(); c.answeredSequence == c.sequence {
			c.poll(new(wire.WatchRequest))
		}
	}
}

func (c *confirmingClient) answerPrimaryCalls(response *wire.Response) {
	calls := c.primaryCalls
	c.primaryCalls = nil
	for _, done := range calls {
		done(response)
	}
}

func TestWatchIsNotConfirmedDuringItsFirstScan(t *testing.T) {
	const keyCount, afterTS = 50_000, 10
	for _, watch := range []*wire.Watch{{Id: 1, AfterTs: afterTS}, {Id: 1, Kind: wire.WatchKind_WATCH_ENTRY}} {
		h, _ := newSlowDiskHarness(t, 20*time.Millisecond, func(s *Shard) {
			for index := range keyCount {
				s.store.Put(formatNumberedKey(index), []byte("value"), afterTS-2)
				s.store.Delete(formatNumberedKey(index), afterTS-1)
			}
			s.store.Put(formatNumberedKey(keyCount), []byte("value"), afterTS+1)
		})
		c := &confirmingClient{harness: h}
		c.addAndConfirm(watch, "k")
		c.advanceTime(10 * time.Second)
		require.Equal(t, []uint64{1}, c.firedIDs, "kind %v", watch.Kind)
		require.Empty(t, c.confirmedIDs, "kind %v", watch.Kind)
	}
}

func TestWatchBehindALockIsConfirmedOnlyIfItsPrimaryHasNotCommitted(t *testing.T) {
	for name, test := range map[string]struct {
		primaryStatus                    *wire.TxnStatus
		expectedFired, expectedConfirmed []uint64
	}{
		"committed": {&wire.TxnStatus{State: wire.TxnState_COMMITTED, CommitTs: 21, Participants: []uint32{1, 2}}, []uint64{1}, []uint64{2}},
		"aborted":   {&wire.TxnStatus{State: wire.TxnState_ABORTED}, nil, []uint64{2, 1}},
		"pending":   {&wire.TxnStatus{State: wire.TxnState_PREPARED}, nil, []uint64{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &confirmingClient{harness: newHarness(t)}
			datadriven.RunTestFromString(t, "prewrite txn=20 put=(k:v) secondary ttl=60000\n----\nprewrite 20: prepared min-commit=21\n", c.runCommand)
			c.addAndConfirm(&wire.Watch{Id: 1, AfterTs: 10}, "k")
			c.addAndConfirm(&wire.Watch{Id: 2, AfterTs: 10}, "unlocked")
			for _, response := range []*wire.Response{{Error: &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}}, {Body: &wire.Response_Status{Status: test.primaryStatus}}} {
				c.advanceTime(time.Second)
				require.Equal(t, []uint64{2}, c.confirmedIDs)
				c.answerPrimaryCalls(response)
			}
			c.advanceTime(time.Second)
			require.Equal(t, test.expectedFired, c.firedIDs)
			require.Equal(t, test.expectedConfirmed, c.confirmedIDs)
		})
	}
}

func TestEntryWatchIsNotConfirmedBehindTheLockOfACommittedPut(t *testing.T) {
	c := &confirmingClient{harness: newHarness(t)}
	datadriven.RunTestFromString(t, "prewrite txn=20 put=(k:v) secondary ttl=60000\n----\nprewrite 20: prepared min-commit=21\n", c.runCommand)
	c.addAndConfirm(&wire.Watch{Id: 1, Kind: wire.WatchKind_WATCH_ENTRY}, "k")
	c.advanceTime(time.Second)
	require.Empty(t, c.confirmedIDs)
	c.answerPrimaryCalls(&wire.Response{Body: &wire.Response_Status{Status: &wire.TxnStatus{State: wire.TxnState_COMMITTED, CommitTs: 21, Participants: []uint32{1, 2}}}})
	c.advanceTime(time.Second)
	require.Equal(t, []uint64{1}, c.firedIDs)
	require.Empty(t, c.confirmedIDs)
}

func TestWatchIsNotConfirmedBesideAFreeEntryWithAnOffer(t *testing.T) {
	const dueAt = time.Hour
	for name, test := range map[string]struct {
		watch      *wire.Watch
		isReserved bool
		shouldFire bool
	}{
		"free":     {watch: &wire.Watch{Id: 2, Kind: wire.WatchKind_WATCH_ENTRY}, shouldFire: true},
		"reserved": {watch: &wire.Watch{Id: 2, Kind: wire.WatchKind_WATCH_ENTRY}, isReserved: true},
		"due":      {watch: &wire.Watch{Id: 2, Kind: wire.WatchKind_WATCH_DUE_ENTRY, ClockOrigin: int64(dueAt)}, shouldFire: true},
		"not due":  {watch: &wire.Watch{Id: 2, Kind: wire.WatchKind_WATCH_DUE_ENTRY}},
		"change":   {watch: &wire.Watch{Id: 2, AfterTs: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &confirmingClient{harness: newHarness(t)}
			prefix := []byte(localTag + "k")
			c.leader.store.Put(binary.BigEndian.AppendUint64(prefix, uint64(dueAt)), []byte("job"), 1)
			c.addAndConfirm(&wire.Watch{Id: 1, Kind: wire.WatchKind_WATCH_ENTRY}, "k")
			if c.advanceTime(10 * time.Millisecond); test.isReserved {
				scan := &wire.ScanRequest{Ts: 20, Range: &wire.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)}, Limit: 1, SkipLocked: true}
				c.exchangeRequest("scan", &wire.Request{Body: &wire.Request_Scan{Scan: scan}})
			}
			c.addAndConfirm(test.watch, "k")
			c.advanceTime(reservationTimeout / 2)
			expectedFired, expectedConfirmed := []uint64{1}, []uint64{2}
			if test.shouldFire {
				expectedFired, expectedConfirmed = []uint64{1, 2}, nil
			}
			require.Equal(t, expectedFired, c.firedIDs)
			require.Equal(t, expectedConfirmed, c.confirmedIDs)
		})
	}
}
