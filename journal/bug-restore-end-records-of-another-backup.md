# The end records of one restore counted for an earlier restore of another backup

- **Found by:** an independent tester (a model) of the operator's tools, by reading `isLoaded`. A unit test shows it; it was not run on real processes.
- **Symptom:** backup A is restored, the cluster is emptied, and backup B is restored. A forced election returns the metadata group to `RESTORE_LOADING`
  or `RESTORE_LOADED` of A. A restore of A would then report that it had finished, although the cluster holds B.
- **Cause:** `completeRestoreCheck` took over the latest load of the shards only if it was unfinished.
- **Fix:** in those two phases it also takes over a finished load, and keeps the phase. The result is a state that the restore of B has passed through.
- **Rejected:** a checksum comparison in `isLoaded`. The state would still demand a rerun of A, and refuse one of B.
- **Test:** `TestForcedElectionReplacesAnEarlierLoadWithTheLatestOfTheShards`.
