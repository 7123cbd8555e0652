# Round trips of the commit path

| option | state | result |
| --- | --- | --- |
| commit timestamp computed from the prewrite replies | built | One worker's p50 fell from 3.84–4.32 ms to 3.01–3.62 ms; see [baseline.md](baseline.md). |
| one-phase commit on one shard | built | Passes the simulator. `claim` spans shards and does not use it. |
| oracle leadership confirmed by the client | built | See [oracle-confirmation.md](oracle-confirmation.md). |
| adaptive against fixed batching delays | built | See [transport-batching.md](transport-batching.md) and [fleet.md](fleet.md). |
| primary's prewrite and commit in one entry | not built | It saves an entry but no sequential Raft round, since the prewrites already run in parallel. Not measured. |
| `Finalize` sent by the primary's leader | not built | It would shorten the time a hot secondary key is locked by one hop. Not measured. |

A cross-shard transaction still takes two sequential Raft rounds, which bounds the rate on a hot key;
see [latency-under-load.md](latency-under-load.md).
