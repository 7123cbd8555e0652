# Relay the messages of an election

A recovery quorum can need every voter, and only a candidate with the longest log gets their votes. That candidate must reach all of them, [even beside a blocked link](bug-restart-beside-a-blocked-link-leaves-no-leader.md).

| option | result |
| --- | --- |
| The rejected candidate fetches the entries that it lacks. | Changes a log without a leader, which the model does not cover. Not built. |
| The longer log discards its uncommitted entries. | Unsafe: the recovering node may have acknowledged them, and lost them with its disk. |
| Relay all appends too. | The entries for each dead node would load a second link. Built only for two voters, below. |
| Chosen: relay vote requests, votes, probes and their responses. | To both ends it is a delay or a duplicate, which the model allows everywhere. |

A node whose health probes to the recipient go unanswered sends the unchanged message to the group's reachable nodes as well. A node that receives a message for another passes it on if its own probes to that node are answered.
That condition also prevents loops, so a message needs no hop count, and the protocol no new field. A node of the previous release drops a message for another node, as before.

A node that reaches no majority of the group uses no relay. Among five voters it could otherwise win elections, and commit nothing.

Limits: a voter that the cluster map no longer names is not probed, and so gets no relayed message.

## Two voters

Only [the two voters](bug-blocked-link-between-two-voters.md) can commit the promotion of a demoted node. After 2.8 s of silence, a leader therefore relays all messages for the other voter of a set of two.
A shorter wait would copy large entries whenever they delay the probes. Every replica relays its responses after that time, because it may lack its leader's configuration.
