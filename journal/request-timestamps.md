# Timestamps that the oracle has not reached

## Problem

A review sent one wire `Read` at 2^61. A later `Put` was acknowledged, and the next `Get` returned not
found. A shard computes commit timestamps from `lease.maxTS`, which is safe only while that value is
below the oracle's next timestamp, and only the client library checked that. The read also extended
the lease to 2^61, beyond `oracle.MaxJump`, so no later leader of the shard could have fenced it.

| request | timestamp | reaches |
| --- | --- | --- |
| `Read`, `Scan` | `ts` | `maxTS` and the lease end |
| `Validate` | `commit_ts` | `maxTS` and the lease end |
| `Prewrite` | `start_ts` | the returned bound; in one phase, a version and `maxTS` |
| `Commit`, `Finalize` | `commit_ts` | a version and `maxTS` |
| `Abort` | `start_ts` | only its own record, so it stays independent of the oracle |

## Options

A shard cannot tell a timestamp that is slightly ahead from one that the oracle has just issued.

| option | closes | cost | state |
| --- | --- | --- | --- |
| ask the oracle for each request above the last known position | everything | a round trip for nearly every read | not built |
| ask the oracle during each prewrite's Raft round | everything | an oracle request per prewrite batch on each node, and latency where the oracle is farther than a quorum | not built |
| authenticate timestamps | everything | a key, a new wire format and a MAC per request | [built later](bug-wire-client-splits-outcome.md) |
| derive leases only from the oracle's timestamps, and check requests above the lease | timestamps more than 2^32 ahead | one comparison per request; after a jump of the oracle, one round trip | built |
| move the oracle past `maxTS` once a second | limits the remainder to a second | one oracle request per active shard and second | built |

The costs are reasoned, not measured. The last two options were chosen because no request waits for
them in the steady state. The first of them alone would leave a commit invisible for up to 16 million
timestamps, which on a quiet cluster is permanent. A shorter lease would only reduce that number.
`docs/protocol.md` states the remaining trust.

A reply of the oracle refuses only requests that arrived before the oracle was asked: a later one may
carry a later, valid timestamp. The first version started the next sync as soon as one request was
parked again, and so refused one request per round trip. The script `request_timestamps` showed it.

A leader's own `Finalize` is not checked, since the primary has checked that commit timestamp. A new
leader accepts timestamps up to the earlier leases' end before the oracle has answered.

## Results

On three nodes in one process, the two `TestWireRead` tests fail without the change: the commit stays
invisible, in the second test for all of its 10 s. With it, the read at 2^61 is refused, and the commit
after a read 2^28 ahead is visible after 1.0 s. Simulator seeds passed, 10,000 of 10,000. In 4,000 seeds
with a panic in place of the refusal, no valid request was refused.
