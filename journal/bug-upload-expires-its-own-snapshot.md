# A long upload expired its own transaction's snapshot

**Finder.** An independent tester (a model) of the router.

**Symptom.** On a client uplink of 1 Mbit/s, a transaction with one read and 4 MB of writes failed after 32 s with
`transaction too old`, if the leader of its shard also led the metadata group. No data was lost.

**Cause.** Pin renewals are calls, so they waited in `callStream` behind the prewrite, for longer than the pin's 10 s.

**Fix.** If the previous renewal is unacknowledged, the coordinator also sends the next one with ID 0. The transport puts
that copy in `controlStream`, like a lock heartbeat. A `ForwardRequest` marks it with `is_heartbeat`. Delegates and
relays pass requests with ID 0 on through `Send`, so the copy precedes their backlogs too.

**Reordering.** The metadata leader keeps the last pin that arrives for a client ID.

- The timestamp of one client ID never decreases: a lower pin takes a new ID, and the previous pin expires. An overtaken
  renewal can therefore only lower the pin.
- A release stays in `callStream` and retires its ID, so it cannot remove a later pin.
- A copy raises the pin only above transactions that have released their snapshots. Their pending requests had no order
  with pins before either, unless they happened to share the connection.

**Rejected without a trial.** Moving the call itself to `controlStream`: the router takes an overtaken request for lost, and
would repeat the prewrite. Sending the copy always: it would double the pin requests of healthy clients.

**Cost.** One more small request per 500 ms and coordinator while renewals are unacknowledged. A pin that a lower one has
replaced holds the safe point for up to 10 s more.

**Tests.** `TestOnlyPinRenewalsWithoutIDOvertakeALargeRequest` and the three in `internal/coordinator/pin_test.go` fail without
the fix. `TestPinFollowsOldestOpenTxn` now acknowledges its first renewal; its assertions are unchanged. The tester's script fails
after 32.4 s without the fix, and commits after 32.7 s with it. The delegated and relayed paths were checked by reading and by
unit tests of the first hop, not on real processes.
