# `Begin` with `waitForTurn` on a long key returned a `txn` that every call refused

**Found by** an independent tester (a model) of the gateway.

**Cause.** The `txn` holds the whole key as a span. Its decoder cut the text at twice the size of a retry token, so the checksum failed for a key above about 6,100 bytes.

**Fix.** The decoder's limit follows from the longest key. Shortening the key, as a retry token does for the sake of gRPC's metadata limit, would make unrelated keys share a turn, and a `txn` is no metadata.

**Test.** `TestWaitForTurnOnTheLongestKeyReturnsAUsableTxn` failed before.

**Cost.** None. A gateway of the previous release still refuses such a `txn`.
