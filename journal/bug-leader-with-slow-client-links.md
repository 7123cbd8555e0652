# A node with slow links to clients keeps leading (open)

**Found by** reasoning about [slow nodes](slow-nodes.md).

**How it shows.** A client's requests to the metadata leader are delayed by 300 ms, and those to the other two nodes are not. After a minute, a timestamp still takes 300 ms.

**Cause.** Only the links between nodes are measured.

**Tests.** `TestClientAvoidsALeaderWhoseClientLinksAreSlow` is an expected failure. No fix was attempted in this release.
