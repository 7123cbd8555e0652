# One `Begin` with an undefined span mode stopped a majority

**Found by** an independent tester (a model) of the gateway, with only a client certificate.

**Symptom.** A retry token with a correct CRC-32 and a span of mode 4 made the shard's leader panic. The gateway repeated
the request at the next leader, so one call stopped 2 of 3 nodes. An `AcquireSpansRequest` on the wire did the same.

**Cause.** The wait queue indexes arrays by mode, and its comment left the check to the caller. Neither the token's decoder
nor the shard made it. A checksum shows damage, not origin.

**Fix.** `rpc.CheckSpans` checks the count, the mode, the sizes, and that a span is a key or a range. Both decoders call it.

**Tests.** `TestBeginRefusesRetryTokensThatNoCommitReturns`. Two seeded tests look for the same mistake elsewhere, and both panicked before the fix:
`TestArbitraryTokensStopNoNode` calls each gateway method with handles, tokens and cursors that have valid checksums, and
`TestArbitraryClientRequestsStopNoNode` sends each request that a client may send to nodes in virtual time: directly, relayed and forwarded.
After the fix, 24,000 calls and 4.8 million requests stopped no node; neither did a trial with administrative requests.
The second test has a memory engine, so it does not reach reads from disk.

**Also fixed.** A client's `RestoreState.run_id` of any size was stored in the metadata group. It is limited to 256 bytes (`TestOversizedRestoreRunIDIsRefused`).

**Cost.** None.
