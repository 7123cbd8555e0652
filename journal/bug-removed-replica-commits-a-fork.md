# A removed replica committed a fork for an assembly

**Found by** a fixer of [the removed replica's last entries](bug-removed-replica-refused-for-unchanged-keys.md), by reading, and shown in a simulated cluster. It is a regression of that fix, and was never released.

**Symptom.** A leader that was restored with its memory synced [a fork](forked-terms.md), crashed, and was removed. A value was then damaged on all members.
The removed replica applied its forked entry in place of an acknowledged write, and so would have supplied that value for the repair.

**Cause.** A record request names a committed entry by its term and index. Appends and votes also compare the content, but a nonmember receives no append.

**Fix.** The request carries the checksums of that entry and its predecessors. The source commits it only if they cover its uncommitted entries of that term, or the last 16, and agree (`isProvenUnforked`).
The same mistake was in the test of a source's checkpoint, so the leader now skips a page whose checkpoint contradicts its log. The messages use an existing field.

**Cost.** A removed follower no longer supplies the writes of its last entries once the leader has truncated them and their checksums. That was accepted if the leader's log began in the same term,
which does not exclude a fork. `TestRemovedFollowerSuppliesValueOfItsLastEntryAfterLogTruncation` is that outage, and passed before this fix.

**Limit.** A checkpoint that holds a committed fork is still accepted if the leader no longer has the checksums of its last entries.

**Tests.** `TestRemovedReplicaAppliesNoForkedEntry` failed in 4 of its 6 cases with `group 0 has value 3 at index 1, expected 2`. `TestForkedCheckpointIsNoSource` also failed without the fix.

## Verdict of an independent reviewer (a model)

**The limit is a trade-off.** The leader could accept only a checkpoint whose checksums it can confirm, which would end the repair from any replica that was removed before the start of its log, the last readable copy of that key.
`TestForkedCheckpointIsNoSourceAfterLogTruncation` is an expected failure; it alters a checkpoint's checksum, and does not run the faults that commit a fork.
