# Three test helpers failed by chance

**Found by** an independent tester (a model) of the tests that fail by chance. None is a bug of the product, and no limit or workload changed.

| test | cause | fix |
| --- | --- | --- |
| `TestScanThatPassesDeletedKeysOutlastsItsTimeout`, 2 of 6 runs beside fork loops | It closed and rebound a port that a forked child still held. | It keeps one listener, and ends the first accept loop with a deadline. |
| Three tests of damaged tables, 1 of 2 runs under heavy load | A node that was killed left an unfinished table, which the helper could not parse. | The helpers skip such a table. They still fail if they damage nothing. |
| `TestDeposedOracleIssuesNoStaleSnapshot`, 1 of 13 loaded runs | Probably the proxy's read of `/proc/net/tcp`, up to 1.5 s beside 70,000 sockets. Not confirmed. | The proxy asks the kernel for the one socket, through netlink. That lookup had [a bug of its own](bug-partition-proxy-finds-an-unrelated-socket.md). |
