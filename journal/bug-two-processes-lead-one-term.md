# Two processes of one node could both lead one term

**Found by** the [election model](election-model.md#fences-and-a-former-process), once it had a former process again.

**How it showed.** A node runs on two hosts, and both processes win their pre-votes for one term. Each voter then grants both vote requests, and both lead.
It takes voters whose connection to that node changes from one process to the other during the election. It was reproduced on real replicas in virtual time, not on processes.

**Cause.** Raft repeats a vote for the same replica ID. The fence of the election is the same for both processes, so it separates neither from the other.

**Fix.** A voter remembers the run ID for which it has voted, and rejects another run in that term. After its own restart it repeats no vote, which would not count anyway.

**Cost.** None that was measured: a candidate with a new run ID needs new pre-votes, which a voter refuses for a term that it has reached. A voter of the previous release still repeats its vote.

**Tests.** `TestTwoProcessesOfOneNodeDoNotLeadOneTerm` had two leaders before. The model's mutant is "a vote is repeated for another run".
