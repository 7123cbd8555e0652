# A scan that timed out named no cause

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** `primakv scan` over a damaged block of an only replica reported only `context deadline exceeded`.
- **Cause:** the command and its request had the same timeout. The command's started first, and so cancelled the request before it reported its error.
- **Fix:** once connected, the command waits up to 500 ms longer for that error, which names the shard, its nodes and their last response.
- **Limit:** that response is a step-down of the leader. Only `primakv status` and the node's log name the damage.
- **Test:** `TestOnlyCopyWithFlippedBitIsReportedAndKept`.
