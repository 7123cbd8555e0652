# A change of the metadata leader during a long upload expired the client's snapshots

**Finder.** An independent tester (a model) of 5fd5c74.

**Symptom.** A client uploaded 4 MB at 1 Mbit/s to a node that became the metadata leader 4 s later. After 32 s, the
transaction failed with `transaction too old`, and so did a read in another transaction of that client. No data was lost.

**Cause.** `Router.Send` dropped the renewal with ID 0 while it knew no leader. Only a ping's response sets the leader,
and the ping waited in `callStream` behind the upload.

**Fix.** During a search, `Send` passes a pin renewal to all of the group's nodes. That includes a search with a
suspected leader, as after a pause. Releases and all other requests are unchanged.

**Safety.** A node that does not lead drops its copy. The copies have `Relay` unset, so no node passes them on. A duplicate
or late renewal can only lower a pin, or restore it until it expires (see bug-upload-expires-its-own-snapshot.md).

**Rejected without a trial.** Moving pings to `controlStream`: the router takes an overtaken request for lost.

**Cost.** One small request per replica and 500 ms, while a coordinator's renewals are unacknowledged and a search runs.

**Tests.** Both `TestPinRenewalGoesToAllReplicas...` tests fail without the fix. The tester's script fails without it (1 run), and
commits after 32 s with it (2 runs, one more with a restart of the node, and one control).
