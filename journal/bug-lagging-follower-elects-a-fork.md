# A lagging follower elects the fork of a restored leader (narrowed, and open)

**Found by** an independent tester (a model) of the core, which restored the leader's process with CRIU.

**How it shows.** The leader L is snapshotted, and the follower G is cut off. L and F acknowledge a write. L is restored 0.5 s later with a clock that continues, and its next append reaches G
before any message reaches L. L then learns of the restore and discards its entry, but G keeps it and can win the election. The write was lost in 7 of 12 trials.
If L has only served a read, G has the longest log, and its entry commits below that read's snapshot.

**Cause.** A follower [dropped the first append](continuous-trust.md#a-restored-leader-forks-its-term) only after 2 s of silence. That matched the tolerance for lost time until it was lowered to 100 ms.

**Narrowed.** It now also does so after three heartbeat intervals, 300 ms. The leader repeats the append after G's response, which shows it the lost time. That silence is measured on the boot clock, so it includes a pause of G.
No entry is dropped twice for one kind of silence. The two kinds keep that state separately: otherwise a drop after a short silence would exempt a repetition that the old rule dropped.

**Cost.** After a stall of 300 ms of a leader, a follower or their link, the first append is sent twice. That delays it by up to a heartbeat interval, two round trips and a second transfer of the appends in flight.

**What remains.** G accepts the fork if it has received a message of L within the last 300 ms: after a faster restore, a cut that began just before the restore of an older snapshot, or behind a link that delays the original's messages.
By reading, it also accepts a repetition that L sends without a response, which Raft does once after a broken connection.
After a drop, only the rule of 2 s applies until [5 s have passed without a short silence](bug-drop-after-silence-on-a-slow-link.md).

| not built, by reasoning | why |
| --- | --- |
| A silence of 100 ms. | That is the interval of the heartbeats, so an idle group would drop most first appends. |
| Appends carry the sender's time, and a follower drops those that are over 100 ms late. | Lateness does not tell lost time from delay. Large appends are late on every slow link, so this needs a challenge that the leader repeats, which is a change of the protocol. It is the next thing to try. |
| A voter refuses a candidate that contradicts its committed entry. | F may not know of the commit, and after a read no entry differs. |

**Tests.** All 6 cases of `TestLaggingFollowerAppendsNoForkAfterAShortSilence` failed before, and so did `TestShortSilenceExemptsNoEntryFromTheDropAfterALongOne`.
`TestLaggingFollowerAppendsNoForkWithoutASilence` is an expected failure.
The tester's script then passed 8 of 8 trials, and 6 of 6 with the read.
