# The proxy lost the delegate's fix for a blocked link

**Problem.** The proxy replaced the delegate, and with it [the fix](bug-delegate-cannot-reach-a-shard.md) for a node that alone cannot reach a shard.
A light client kept sending that shard's requests to its proxy, and committed nothing there. We knew from reading the deleted files against the new ones.

**Fix.** A proxy already names the groups that it cannot reach in its responses, after a second. The client sends the requests for such a shard directly,
the pending ones included, and runs a commit that needs it by itself. Once a leader has answered directly, the client's own router decides whether the shard is reachable.

| option | verdict |
| --- | --- |
| Probes through the proxy, as the delegate's clients sent. | Not built. They took 6 s, so the first calls timed out. With the reports, the expected failure `TestFirstForwardedReadBypassesADelegateThatCannotReachItsShard` passes. |
| Also move a pending commit, and its `Abort`. | Rejected by reasoning. In a real outage of the primary's shard, only the proxy can report that such a commit has failed. It stays, fails after 5 s, and its rerun is direct. |
| Also bypass the proxy for the metadata group. | Rejected by reasoning, as for the delegate. Each long election of the oracle would make all clients connect to its nodes. |

**Ported tests.** Those of resent scans, of timestamps without a shard's leader and of `WaitForReleases` after a proxied commit passed without a change.
The head and rotation scans neither confirmed their reservations nor tracked a resend. All three kinds now share `sendReservingScan`.
