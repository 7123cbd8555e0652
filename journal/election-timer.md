# The election timer

## Problem

etcd's Raft draws each election timeout from `crypto/rand`, so a simulation that ticks followers cannot
be replayed from its seed. A timeout of about a second is also a long outage after `kill -9`, when the
broken connection has already revealed the failure.

## Options

- Fork the library to inject the random source: a fork to maintain for one line.
- Set the private field through `unsafe`: Raft draws it again at each change of role.
- Chosen: tick leaders only, whose `Tick` never reads the random timeout, and drive followers with
  `ForgetLeader` and `Campaign` from a timer that uses the loop's random source.

## Design

- Each loop has one timer of 100 ms. Silence is counted in its ticks, so a stalled loop counts as one
  tick and does not depose a healthy leader.
- A follower that is never ticked never lets its leader's lease expire, and would ignore every vote
  request. So it forgets the leader after 7 ticks, and campaigns after 7 to 12. The first campaign under a lost leader
  has since been ordered by rank instead, and comes sooner if its node is slow: see [slow-nodes.md](slow-nodes.md).
- After a disconnect from the leader's node, followers forget it at once and campaign 20 ms apart, in
  the order of the cluster map. A follower that rejects a pre-vote for its short log campaigns too.
  Pre-vote makes a false alarm harmless: the other followers still know the leader.
- At start-up the preferred node retries every 2 ticks until it sees an election or a leader, because
  the first election needs the last node to start, and otherwise any node could win it.

## Evidence

In virtual time, with 0.2 ms per message and up to 1 ms per sync:

- Two runs of one seed of the fault test send byte-identical sequences of messages.
- After a crash with a disconnect, and with one follower behind, a new leader serves within the test's
  bound of 80 ms for each of 30 seeds.

Failover on real processes was not measured here.
