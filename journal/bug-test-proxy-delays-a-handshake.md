# The test proxy delayed a connection that no partition affected

- Found by a CI run on a machine that many other clusters used. In `TestEarlyReadSeesNoPartialCommit`, a command's handshake with the reachable node timed out after 5 s, while the nodes logged nothing.
- Probable cause, not reproduced: during a partition, the proxy read `/proc/net/tcp` for each new connection, which takes seconds with many sockets.
- Fix: it reads that file only if a process is on the other side of the partition than the connection's target. The test's limits and workload, and the connections that are blocked, are unchanged.
