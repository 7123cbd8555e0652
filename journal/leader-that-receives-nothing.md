# A leader that sends but receives nothing

A tester (a model) reported that such a leader stops commits for 1.5 to 3.8 s. That did not repeat, and the previous release is no faster.

| blocked | now | previous release |
| --- | --- | --- |
| messages to the leader, until another serves; virtual time, 3 and 5 voters, 30 seeds each | 0.73 to 0.87 s | 0.72 to 0.87 s |
| the node's traffic in both directions; longest commit on all 3 shards, 3 processes, 3 runs | 0.70 to 0.74 s | 0.70 to 0.85 s |
| all traffic to the node | 0.86 to 0.95 s | 0.78 to 0.87 s |
| its peers' traffic to it, but not the client's | 1.01 to 1.19 s | 1.19 to 2.06 s |

The processes were blocked by proxies, which acknowledge what they hold. Dropped packets were not tested. Nothing was changed.
