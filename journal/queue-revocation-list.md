# A revocation list beside each stalled job

## Problem

The release of an [unreturned claim](queue-unreturned-claims.md) can come any time after its lease was revoked. It must know that the record under the ID is still the job that it claimed.
Workers of the previous release run beside new ones, and make a job `Dead` if its record has an unknown version.

## Options

Only the chosen one was built.

| option | why not |
| --- | --- |
| An incarnation number in the record. | A new record version, which earlier workers kill. No cluster version shows when the last gateway program is upgraded. |
| That number in `EndedAt` or `ReadyAt`. | A dead job needs both, and earlier workers overwrite them. |
| That number in a key that `Enqueue` writes. | One more shard in each enqueue and each claim. |
| A tombstone for each deleted job. | A crashed worker never releases, so nothing could remove it. |
| **`RequeueStalled` lists the tokens that it revokes.** | Chosen. The list is deleted with the job, and earlier versions ignore its key. |

A release acts only if its token is in the lease or in the list, and removes it. So it is idempotent, and may follow a claim whose outcome is unknown.

## Cost

- `RequeueStalled` reads and writes one more key, in one more round trip. That key is on the shard of the job's `Finished` entry, which a revocation, and the deletion of a dead job, now need too.
- Each deletion deletes one more key, which is usually absent. For a finished job it needs no further shard.
- The list holds the latest 131,071 tokens, which fill one value, so it grows by 8 bytes per stall up to 1 MiB. An older claim stays counted. The limit was 64 at first, and `TestLateRelease/follows_100_further_revocations` failed with it.
  Some limit remains for any bounded state: a release must be idempotent, so the state needs a bit for each revoked claim, and a crashed worker never clears its own.

`bench jobqueue --retention 1s`, with three nodes and the client on 4 CPUs of a busy machine, in three alternating runs. The figures are the means of the first 6 s, and include the cost of the
[other fixes](bug-stale-entry-deletes-a-new-job.md) to the package. The runs differ by more than the two versions do.

| package `jobqueue` | txn/s |
| --- | --- |
| previous release | 10,955; 11,547; 10,797 |
| with the fixes | 10,799; 11,827; 8,979 |

## Beside the previous release

- Its `RequeueStalled` writes no list. A release still recognizes a job that this has made `Dead`, by its unchanged `ReadyAt`, if it [knows that its claim has committed](bug-release-uncounts-another-attempt.md). If the job had attempts left, the claim stays counted. So the changelog says to upgrade the maintenance first.
- Its deletions leave the list of a job that has stalled, about 40 bytes. It goes with the next deletion of that ID.

## Failed attempt: the claim writes its own token

After the previous release's `RequeueStalled`, a claim whose outcome has expired [cannot be told from another worker's](bug-release-uncounts-another-attempt.md), unless the claim itself leaves evidence.
So `WaitAndClaim` was changed to append its token to the list. That case of `TestReleaseUncountsAClaimThatNoRevocationListHas` and all of `TestLateRelease` then passed.
But each claim needed a further round trip and the shard of the list, and `TestClaimsPassJobsOnAnUnavailableShard` claimed 0 of 125 jobs in a minute. It was undone.

Not built: a marker on the shard of the `Running` entry, which a claim needs anyway. Every claim and every end of an attempt would write one more key, in three languages,
so a released program's largest batch of `CompleteIf` could exceed the key limit.
