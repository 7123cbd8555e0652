# Two processes were trusted as one replica

**Found by** an independent tester (a model) of node identity.

**Symptom.** A node moved with a copy of its directory while its former process ran or was suspended. That process later voted, and a scan returned 0 of 40
acknowledged keys.

**Cause.** The fence voided only restart markers. A trusted replica stayed trusted, whatever fence it received.

**Fix.** A fence names the nodes that it was raised for. A replica there that has not reached it becomes recovering, and a vote, a rejoin response or a reported
term counts only if its sender knew that fence. Separately, the metadata leader asks a node's address
for its process ID when the reports come from a new process, and the process that the address does not lead to exits after 5 s.

**Failed attempts.** An election without a majority of intact voters first fenced all nodes. In a joint configuration that demoted the voters that the election
needed, and a scripted test found no leader. One fence for all nodes at each rejoin would demote any lagging voter; reasoned, not built.

**Cost and limits.** A new process's first report waits
for one probe, at most 500 ms. A copy that includes the restart marker or the memory of the process is still not detected. The bounded election model has no
second process.

**Tests.** `internal/multiraft/second_process_test.go`, whose random routing finds a divergent log without the fix;
`TestProcessThatItsAddressDoesNotLeadToStops`; a case of `TestTimestampNeedsAMajorityInTheTermOfTheOracle`. The new rule also voids a forgotten vote, so the
scripted election tests now hide new fences. With the probe of voters disabled, five of them still fail.
