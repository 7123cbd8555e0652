# Serving programs of cluster version 5

## Problem

The proxy replaced the delegate, with other messages. A lightly loaded client of 6de2e5db still sends `ForwardRequest`, and that release's
`bench jobqueue --clients 100` did not end in 60 s on merged nodes. Responses had also lost the queue delay, which is the only signal by
which such a client limits its requests to a shard.

## Options

| option | result |
| --- | --- |
| Refuse the envelope | The client has no direct path for a delegated commit, and pins and heartbeats expect no response. |
| Keep the delegate beside the proxy | Two implementations of forwarding and of the hosted commit. |
| **Translate the envelope into a call of the proxy** | Chosen: `internal/version5`, about 160 lines. |

**A translation of the fields alone would give wrong answers.** A new client sends a commit once, and the proxy runs it at most once, so the
proxy may report an abort without the primary. An old client repeats its commit at any node, and believes `ABORTED`. A copy that cannot reach
the primary would then report the abort of a committed transaction. Such a commit therefore runs as the gateway's does (`is_repeatable`):
only the primary record reports an abort, and a stopping node leaves it to the next one.

**After the finalization** no old client is served. `finalize` refuses while one is connected, and the handshake refuses a later one with
"upgrade this program". The translation does not depend on the version, so a request that races with the finalization still gets a response.

**Load control.** Both versions lower a limit by the eighth power of their signal, so a pressure of 1 becomes the old target of 5 ms. An old
leader's delay becomes the pressure that a new leader would report for it, 1 per 60 ms.

## Measurements

Three nodes on 2 CPUs, 16 shards, the old benchmark at 25,000 txn/s for 5 s, three alternating runs. The machine had a load average of
100 to 200 on 32 CPUs, so compare only the values of one run.

| nodes | txn/s |
| --- | --- |
| 6de2e5db | 12,009; 6,717; 6,423 |
| new | 7,616; 6,532; 9,171 |
| new, without the queue delay | 5,714; 2,488; 5,474 |

One rolling upgrade ran under 19,000 offered txn/s, of which about 7,300 succeeded, without a violation or a remaining lock. A new client
got 1,357 of its 8,000 txn/s, an old direct one 3,905 of 8,000, and 100 old light ones 2,075 of 3,000. We did not examine why the new one yields.

## Limit

The delegate passed on a leader's report of a lock wait, and the proxy does not. An old light client whose whole window waits for locks
therefore doubles it after 1 s, instead of 25 ms.

## What the upgrade test had missed

- Its old client was direct. It now has a light one too, which fails the scenario if the translation is disabled.
- Its rolling restart took about a second. A new node beside an old metadata leader became blocked only after 4 s.
