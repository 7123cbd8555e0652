# A voter without disk space is demoted

| option | result |
| --- | --- |
| Accept only entries without data. | The log is contiguous, so a fence cannot pass the entries before it. |
| Accept entries when the leader's commit index stops. | The follower must first take all that it has refused, or a snapshot, and neither fits. |
| Demote the voter, and let only learners refuse. | Chosen. No quorum then contains a replica that refuses entries. It needs no new message. |

The rules of demotion are unchanged, so a commit needs as many disks as before. A voter that cannot be demoted, such as the second full one of five, accepts entries until its write blocks.
A follower of the previous release still refuses entries as a voter. A new leader demotes it all the same.

A replica that lacks the entry of its promotion takes itself for a learner, so [each append says whether its recipient is a voter](bug-promoted-replica-refuses-entries.md).
