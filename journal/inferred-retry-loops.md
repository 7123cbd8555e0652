# Entries for retry loops that pass no priority

## Problem

`Begin` takes its snapshot before anybody knows its keys, and nothing links it to the attempt that failed. A slow loop can therefore commit only if
its keys are already held when it begins. Pauses of 100 ms serve short attempts, by chance. Holding the keys after every conflict would let each
single stall stop a key for as long again.

## Design

The ordinary wait queue does the holding. Only the choice of the loop and the recognition of its attempt are added.

| step | where | how |
| --- | --- | --- |
| Measure the attempt. | coordinator; for a gateway, the leader | The report of a conflict has the sender's clock. A leader estimates the age of a timestamp from when it first saw one as high. |
| Find a loop. | leader | Conflicts on one key form a loop if they have similar durations and delays, and do not overlap. |
| Decide. | leader | A loop gets an entry after 5 conflicts and 6 times the entry's duration, oldest first. The key has no other for 6 times as long as that one lasts, at most 2 minutes. |
| Hold. | the coordinator of the failed attempt | It acquires that attempt's keys and ranges shortly before the next one is due, with the priority of the loop's first. |
| Recognize. | leader | The entry lends its priority to a prewrite without one that is about as old as the failed attempt was, and began after the entry. A commit releases it on all shards. |
| Give up. | coordinator | It releases the entry within half a second once its client has no open attempt that began at the expected time. |

A loop without a delay has begun its next attempt before the entry arrives. That attempt usually fails, and its report extends the entry once.
Leaders infer loops from cluster version 5, because an earlier one would stop the loop behind its own entry.

## What cannot be done

A loop of 5 s with random delays of 1 to 6 s sends the same requests, at the same times, as workers of one client that each stall once for 5 s and never retry.
The only way to let the first commit is to stop the key for 5 s, which the second must not cause. Any rule fails one of them, and this one fails the loop:
its delays must differ by at most 2 s, or by 250 ms if its attempts take over 1.5 s. 4a1791b had the same limit.

Likewise, a coordinator cannot tell an attempt that uses its key late from an unrelated transaction. Either keeps the entry, for at most 1.25 times the failed attempt,
if it began at the expected time. 4a1791b chose the opposite, and starved the first.

## Cost

- A loop needs about 6 to 15 attempts per commit, or a second if they are short, and may hold its keys for two of them.
- A gateway caller that gives up as it gets its entry stops its keys for 1.25 times one attempt.
- The report of a conflict now has a response. `WithRetryOf` sends none.
- Each leader keeps up to 16 KiB of timestamps, and the loops of up to 1,024 keys.

## What failed

- **A minimum age of 9/10 of the failed attempt.** A loop of 8 keys was refused by its own entry, since its reads no longer waited for locks. The entry now allows
  for 25 ms of that, and every third one admits a quarter of the age.
- **Ignoring the current holder.** The entries of fast loops made a slow one with `WithRetryOf` fail, which then needed 5 attempts per commit. The holder's duration now counts as part of the entry's.
- **Judging by age alone.** On one of four seeds, a loop of the same speed that had begun earlier used every entry.
- **Charging each entry its full timeout.** The entries of a fast loop, used within 3 ms, then delayed those of a slower one beyond its test's limit on 1 of 16 seeds.
- **Retracting the report of a loop with `WithRetryOf`.** Without a delay, the retraction overtook the report in the simulator, and the pauses raised the median from under 100 ms to 721.

Rejected without a measurement: delaying the conflict's return until the entry is granted, which adds a round trip to every conflict, and inferring loops in the client, which
does not serve a gateway caller that changes nodes.
