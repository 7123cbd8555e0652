# `primakv local` did not resume while its killed nodes waited for the disk

**Found by** a run of all tests on a machine with a load average of 150: `TestAcknowledgedWritesSurviveKillOfEveryProcess` failed once.

**Symptom.** The resumed command exited before it started a node. The test took a word that ends in "ready" on the standard error for the ready line, and did not print that message. It prints it now.

**Cause.** A killed process keeps its ports until its last thread has left the kernel, and the command waited only 2 s for them. On real processes, a file system that was frozen for 4 s
gave "address already in use". That this was the cause in the test is an inference: 120 reruns passed. Another test can also reserve a port between two runs of the command, which is far less likely and remains possible.

**Fix.** The command waits for 10 s, after which the disk would count as hung. It cannot wait for the exits themselves: the nodes are not its children, and a stored process ID may have been reused.

**Test.** `TestResumeWaitsForASlowExitButNotForever`, in simulated time, failed before.

**Cost.** If another program has the port, the error comes after 10 s instead of 2.

**Not fixed.** A reviewer (a model) found that a child keeps the lock of `lockDirectory` from its fork until its exec. That affects only a process that resumes its own cluster while it forks, which no command does.
