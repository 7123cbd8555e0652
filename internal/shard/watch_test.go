package shard

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// buildWatchRequest parses "watch txn=SESSION sequence=N add=(IDs) remove=(IDs)". The added watches cover
// prefix=KEY, and wait for a change with after=TS, for a due entry with now=TEXT, and otherwise for an
// entry. The times in now and in keys are 8 characters, of which the fifth counts steps of 16.8 ms.
func (a scriptArguments) buildWatchRequest() *wire.WatchRequest {
	request := &wire.WatchRequest{SessionId: a.getNumber("txn"), Sequence: a.getNumber("sequence")}
	var addedIDs []uint64
	var now string
	a.data.MaybeScanArgs(a.t, "add", &addedIDs)
	a.data.MaybeScanArgs(a.t, "remove", &request.RemovedIds)
	a.data.MaybeScanArgs(a.t, "now", &now)
	for _, id := range addedIDs {
		prefix := a.getKeys("prefix")[0]
		added := &wire.Watch{Id: id, Range: &wire.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)}, AfterTs: a.getNumber("after")}
		if now != "" {
			added.Kind, added.ClockOrigin = wire.WatchKind_WATCH_DUE_ENTRY, int64(binary.BigEndian.Uint64([]byte(now)))
		} else if added.AfterTs == 0 {
			added.Kind = wire.WatchKind_WATCH_ENTRY
		}
		request.Added = append(request.Added, added)
	}
	return request
}

// watchClient is one session, which collects its events.
type watchClient struct {
	*harness
	sequence             uint64
	firedIDs, refusedIDs []uint64
}

func (c *watchClient) Respond(response *wire.Response) {
	require.Nil(c.t, response.Error)
	c.firedIDs, c.refusedIDs = append(c.firedIDs, response.GetWatch().FiredIds...), append(c.refusedIDs, response.GetWatch().RefusedIds...)
}

func (c *watchClient) poll(request *wire.WatchRequest) {
	c.sequence++
	request.SessionId, request.Sequence = 1, c.sequence
	c.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: c.sequence, Body: &wire.Request_Watch{Watch: request}}, Responder: c})
	c.loop.Advance(0)
}

func TestWatchesOfOverlappingRangesMatchModel(t *testing.T) {
	for seed := range uint64(20) {
		c, random := &watchClient{harness: newHarness(t)}, rand.New(rand.NewPCG(seed, 0))
		formatKey := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
		var waiting []*wire.Watch
		for id := range uint64(2000) {
			switch index := random.IntN(500); random.IntN(6) {
			case 0:
				var expected []uint64
				key := string(formatKey(index))
				waiting = slices.DeleteFunc(waiting, func(w *wire.Watch) bool {
					isCovered := key >= string(w.Range.Start) && (w.Range.End == nil || key < string(w.Range.End))
					if isCovered {
						expected = append(expected, w.Id)
					}
					return isCovered
				})
				c.firedIDs = nil
				c.leader.leader.notifyWatches(key, 2)
				c.poll(new(wire.WatchRequest))
				require.ElementsMatch(t, expected, c.firedIDs, "seed %d, key %s", seed, key)
			case 1:
				removedID := id - random.Uint64N(20)
				waiting = slices.DeleteFunc(waiting, func(w *wire.Watch) bool { return w.Id == removedID })
				c.poll(&wire.WatchRequest{RemovedIds: []uint64{removedID}})
			default:
				added := &wire.Watch{Id: id, AfterTs: 1, Range: &wire.KeyRange{Start: formatKey(index)}}
				if random.IntN(50) > 0 {
					added.Range.End = formatKey(index + 1 + random.IntN(256>>random.IntN(9)))
				}
				waiting = append(waiting, added)
				c.poll(&wire.WatchRequest{Added: []*wire.Watch{added}})
			}
		}
	}
}

func TestWatchMemoryIsBoundedAndFreed(t *testing.T) {
	c, request := &watchClient{harness: newHarness(t)}, new(wire.WatchRequest)
	start := []byte(strings.Repeat("k", keyspace.MaxKeySize))
	const watchCount = 2 * maxWatchBytes / (2 * keyspace.MaxKeySize)
	for id := range uint64(watchCount) {
		request.Added = append(request.Added, &wire.Watch{Id: id, Kind: wire.WatchKind_WATCH_ENTRY, Range: &wire.KeyRange{Start: start, End: keyspace.PrefixEnd(start)}})
	}
	c.poll(request)
	require.InEpsilon(t, watchCount/2, len(c.refusedIDs), 0.1)
	c.loop.Advance(rpc.WatchPollTimeout + sessionTimeout)
	table := &c.leader.leader.watches
	require.Zero(t, table.byteCount+len(table.sessions)+table.ranges.Size())
}
