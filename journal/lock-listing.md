# How long a killed coordinator's locks stay

On the fleet, `coordinator-crash` reported that the locks of 5,000 transactions were gone after 3.9 s. The candidates were their TTL,
the pace of resolution and the measurement.

The scenario now times its parts. 6 nodes with 128 shards on 8 CPUs ran `jobqueue` with 2,000 workers beside it. One run per row, in ms:

| variant | withheld requests delivered | one listing of all locks | locks gone |
| --- | ---: | ---: | ---: |
| as on the fleet | 768 | 1,675 | 3,078 |
| `ListLocks` queries 32 shards at a time | 751 | 83 | 1,614 |
| and all withheld requests are sent at once | 288 | 135 | 1,348 |

`ListLocks` asked one shard after the other, and each answer needs a round of Raft heartbeats. The scenario ends at the first listing that
finds nothing, so up to two listings counted as the life of the locks. `primakv locks` was as slow for operators.

What remains is the scenario's TTL of 1 s, which starts at the last withheld prewrite. Resolution itself is too short to show.
The third variant was dropped: it gains little, and at the slower pace late prewrites also race with the expiry of locks.
