# Calls that passed the gate at the start of an outage filled a gateway's call budget

**Found by** CI. `TestGatewayCallsForAnUnavailableGroupLeaveRoomForOtherCalls/Read` failed in two consecutive runs.

**Symptom.** With three of five nodes killed, 26 and 29 of 50 calls of `Abort` for an available shard got `the gateway is overloaded`.

**Cause.** [The gate](bug-small-gateway-calls-for-an-unavailable-group.md) checked a call only once. In both runs, the leader of the metadata group was one of the two survivors.
A leader answers pings until it notices the loss of its majority, and the gate trusts an answer for a second. Calls that passed the check in that time took the second half of the budget for calls, and kept it for their timeout of 5 s.

**Wrong guesses.** The router's new link delays and the load of the machine were suspected, because the test had passed before and passed alone. The test does not control whether that leader survives.
A temporary variant that chose the survivors to include node 1, the group's first leader, had 25 or 26 failed calls in each of four runs.

**Fix.** A call that waits for a start timestamp, `GetOutcome` and `Abort` repeat the check of their groups every 250 ms if they hold no slot, and are canceled with `unavailable` when it fails.
The cancellation is that of a caller's disconnect, and the pings remain shared. The variant then had 5 to 7 failed calls in six runs, and the unchanged test 0 to 2.

**Rejected design.** A timestamp request in place of the ping would detect the lost majority, but only for the metadata group, and not an outage that starts just after an answer.

**Cost.** Beyond half of the budget for calls, such a call gets `unavailable` when a ping takes over a second, as a new call already did, instead of waiting for up to 5 s. Below that, nothing changes.

**Not covered.** The budget can still be full until the check fails, about 2 s after the last answer. A `Commit`, or a `Read` or `Scan` that has its timestamp, is still checked only on admission, and can keep its memory for its timeout at the start of an outage.

**Test.** `TestOutageAfterACheckCancelsOnlyCallsWithoutASlot` fails without the repeated check.
