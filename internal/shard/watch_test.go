package shard

import (
	"encoding/binary"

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
