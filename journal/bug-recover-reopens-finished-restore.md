# `recover` reopened a finished restore, whose rerun overwrote acknowledged writes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A metadata replica stopped during a restore, which then finished. An application overwrote 200 keys. After
`recover` on that replica, `status` reported an unfinished restore, and the rerun replaced all 200 values.

**Cause.** Only the metadata group knew that the load had ended, and a forced election can return it to any earlier state.

**Fix.** Before it admits applications, a restore records the end of its load in every shard's log. A shard that has an
application's write therefore has that record. A rerun that finds it on any shard writes nothing, and ends the state.
It costs one more entry per shard and restore. Applications are refused between `recover` and the rerun, as `status` says.

**Options not taken.** A rerun that writes only absent keys would bring back deleted ones. The cluster map reaches the
nodes later than applications get timestamps, so it cannot hold the evidence. My first form recorded a fresh timestamp: a paused
earlier run could then have marked a later restore as complete, so the record now names the load by its first fence.

**Test.** `TestRerunAfterLossOfTheFinalStateKeepsApplicationWrites`. Before the fix it failed with
`actual: {"changed":"restored", "deleted":"restored"}`.
