# `primakv scan` timed out although it advanced

- **Found by:** a code reviewer (a model), after the same fix [for backups](bug-advancing-backup-times-out.md).
- **Symptom:** a scan past 164,000 deleted keys over a slow link ended with `no result for --timeout 5s`, although each page took 250 ms.
- **Cause:** the timeout restarted only with a printed entry. A page that passes only deleted or newer keys has none.
- **Fix:** it also restarts with each page. This has no cost.
- **Test:** `TestScanThatPassesDeletedKeysOutlastsItsTimeout`.
