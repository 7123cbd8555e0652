# The proof of a lost lock allowed a commit below a served read

- Found by a code reviewer (a model). A recovery discards a lock, a read passes its key, a repeated prewrite creates it again, and the leader changes.
- Cause: a leader learns the bound of an inherited lock from its proof. Both locks had the same derived secret, so the first proof, with its lower bound, was valid for the second.
- Fix: a shard that has had a forced election uses a random secret for a transaction below the recovery fence. The primary asks the participants of such a transaction anyway, so this adds no request to other shards.
- Test: `TestProofOfALostLockDoesNotLowerTheBoundOfItsReplacement`. Before the fix: `"11" is not greater than "8589934592"`.
