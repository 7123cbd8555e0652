# Router: finding a leader without multiplying load

## Problem

A client has about 10,000 requests pending. If each one followed redirects and timeouts by itself, a
failover would multiply the load by the number of attempts, and a slow leader would get more work.

## Options

1. A retry loop and a timer per request. Rejected for the reason above.
2. One pending request probes for its group. Rejected: it can wait 500 ms behind a lock on the real
   leader or be 10 MiB large, and a group without pending requests has nothing to probe with.
3. A dedicated `PingRequest`. Chosen. Only this option was built.

## Design

- A redirect or a disconnect clears the group's leader, and its requests wait. Each round of the
  search pings one node and follows one redirect. The first node that answers as leader gets them all.
- A silence of 100 ms starts the same search but keeps the leader, so a paused leader is replaced
  well before `rpc.MaxWait`, and a false suspicion costs only pings.
- A request is resent to the same leader only after that leader has answered something sent later.
  From then it waits 600 ms (doubling with each resend), plus twice the group's recent peak latency,
  plus 200 ns per byte. A lost message therefore costs at least 600 ms; TCP loses messages only with
  a disconnect, which is handled at once.
- A request ID contains the index of its call, and one timer of 10-20 ms scans all calls.

## Measurements

- `BenchmarkCall`, one call and its response with 10,000 pending: 50-54 ns, no allocation. This
  leaves out the timer's scan.
- In virtual time, the tests assert that 5,000 pending requests cause fewer than 200 pings during 2 s
  without a leader, complete within 150 ms of the election, and are each sent exactly twice.
