# A rerun of a finished restore undid the deletion of every key

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `restore` admitted applications and failed before its summary. An application deleted every key, and the rerun wrote them all again.
- **Cause:** `chooseFirstPhase` took `RESTORE_LOADED` with the same checksum for a rerun only if the cluster held a key.
- **Fix:** that state always means a rerun. A reported success stores `RESTORE_IDLE`, after which a restore into an emptied cluster is a new one.
- **Limit:** the summary and `RESTORE_IDLE` cannot be atomic. After a kill between them, the next run says that it has written nothing, and the one after it loads the keys.
- **Test:** `TestRerunKeepsTheDeletionOfEveryKey`.
