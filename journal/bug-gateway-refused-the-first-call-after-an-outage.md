# The gateway's gate refused the first call after an outage

**Found by** an independent tester (a model) of the gateway's fixes, from the code.

**How it showed.** The first call that needed a check of a shard after a failed ping got `unavailable`, even an hour after the shard had recovered.

**Cause.** A ping inherited the deadline of the failed one before it, so the call did not wait for its answer.

**Fix.** Each ping has its own deadline: 250 ms if it starts within 1 s of a failure, and otherwise 1 s.

**Cost.** During an outage, the calls that arrive in the first 250 ms of each ping (one per 5 s) wait until then for their refusal, with the memory of their requests.

**Test.** `TestFirstCheckAfterAnOutageSucceeds` failed with `shard 8 does not answer, and the gateway has no memory for another call that waits`, after both 1 ms and 1 h.
