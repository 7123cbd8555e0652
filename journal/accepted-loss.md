# What an accepted loss may have changed

## Problem

After `recover --accept-data-loss`, the report must cover every transaction whose outcome may have changed, and a shard must not claim an outcome that it cannot know.
The range used to start at the highest commit timestamp of the sealed log. That assumed that commits are logged in the order of their timestamps, and that the
whole log had been committed by a quorum. Neither holds.

## Design

The range starts at the **committed floor**: the record floor of the entries that the source had applied when it was frozen. Those entries are committed, the shard had no lock
below the floor, and it accepts none. A transaction that starts below it therefore has the same outcome in the lost continuation of the log and in the one that the recovery commits.

The same value decides everything else for a lossy shard. From the floor up to the new generation:

- a missing or aborted primary record gives `ErrTxnTooOld`;
- the audit compares every commit of several shards, in both directions, because the shard's own decision may be a deposed leader's.

The nodes of every version report that floor already, so the new command needs nothing from them.

| option (all by reasoning) | verdict |
| --- | --- |
| Raise the leader's highest timestamp when a commit is proposed, and take the highest commit at the commit index. | Tighter, but it changes the commit path, needs a new report, and is wrong for logs that an earlier binary wrote. |
| Discard the source's uncommitted entries. | A follower learns of a commit late, so this discards acknowledged writes that have survived. |
| Start at the sealed log's safe point or horizon. | The uncommitted entries can raise both, and remove the oldest lock. |
| The committed floor. | Chosen. |

A run that is interrupted, or that keeps shards closed, has applied the uncommitted entries. `PendingRecovery` therefore stores the floors, and a later run takes the lower ones.

## Cost

- The range starts about 10 s earlier than before, or at the oldest pin.
- At cluster version 4 nothing stores the floors, so a repeated run reports a range from 0. There, `ErrTxnTooOld` also covers missing records below the range, and a deposed leader's abort is still reported as an abort.
- While shards stay closed, a further loss is reported from the floor of the first run.
- A transaction that was open during the recovery, and whose primary is on a lossy shard, can get `ErrOutcomeUnknown` instead of `ErrTxnAborted`. The shard cannot tell its first commit from the repetition of a lost one.
- The audit reads the records of about 10 s of a lossy shard's commits. A recovery without a loss reads no more than before.

## Limit

A shard that only the audit finds to be stale is compared in one direction in that run. Its range still covers a deposed leader's commit.
