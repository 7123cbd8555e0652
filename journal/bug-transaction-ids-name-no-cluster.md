# A restored cluster accepted the transaction IDs and read tokens of its source

**Found by** independent testers (models) of the operator's tools, of node identity and of users' reports.

**Symptom.** Once the new oracle had passed an old start timestamp, `abort` reported a committed transaction as aborted, a repeated gateway
`Commit` was applied twice, and a commit with an old read token succeeded although the value differed.

**Cause.** Every cluster issues the same timestamps, and neither an ID nor a token named its cluster.

**Fix.** A `TxnID` (`t3.`), a `PreparedTxn` (`p2.`) and a read token (format 5) hold a 64-bit hash of the cluster ID, and any other cluster refuses them.
IDs in the earlier formats, or built from the exported fields, name no cluster. They work as before on a cluster that was never restored, and
otherwise only if their record exists. Cursors and retry tokens are unchanged: they hold a key and a queue position, and no answer depends on their origin.

Raising the new oracle to the backup's timestamp was rejected, because the source goes on to issue higher ones, as in the case of the read token.

**Cost.** An ID's text has 11 more characters, and a read token 8 more bytes. An ID without a cluster takes one or two more requests.

**Tests.** `TestRestoredClusterGivesNoOutcomeForTransactionsOfItsSource` in `internal/backup`, `TestIDsAndTokensOfAnotherClusterAreRefused` in
`internal/gateway` and `TestTextForms` in `internal/coordinator`.

**An ID without a cluster could still match an unrelated record** with the same start timestamp and primary key, which a reader of the code (a model) suspected.
`TestUntaggedIDOfTheSourceMatchesNoRecordOfARestoredCluster` got `outcome {State:2 CommitTS:0}`, aborted, for a transaction that had committed on the source.
A restore now moves the oracle ahead by a random 2^44 to 2^46, and such an ID from below that point is refused. Above it, a match needs a source that has reached the
same timestamps by chance. Refusing all such IDs was not built: programs build them from the exported fields. A cluster that an earlier version restored has not skipped.
