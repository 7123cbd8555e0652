# A stall made the test of a claim's unavailable primary miss its fault

- Found by a run of CI at a load average of 110: `TestWaitAndClaimLeavesACommitWhosePrimaryIsUnavailable` timed out before it killed a node.
- Cause: the test waits until a blocked claim has locked its primary. A stall of the test's process above the lock TTL of 50 ms let that lock expire, as documented.
  The claim kept waiting for the counter, which its rerun would also need, so the lock never returned.
- Wrong guess: the logs showed no election after the kill, but the kill came only after the test's context had ended.
- Fix, in the test: a claim whose lock is not seen within 3 s is cancelled and replaced. The fault, the limits and the assertions after it are unchanged.
- Measured with `SIGSTOP` for 100 to 300 ms about once a second: 12 of 12 runs failed before, and none of 12 afterward.
