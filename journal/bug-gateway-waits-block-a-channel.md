# 250 calls of `Wait` blocked every other call on a gRPC channel

**Found by** an independent tester (a model) of the gateway, with 300 idle workers on one channel.

**Symptom.** `Begin` and `Commit` took about 30 s each, so no transaction could commit.

**Cause.** The server announced the default of 250 HTTP/2 streams, and gRPC clients queue further calls. Go's HTTP client opens another connection, which hid this from the tests.

**Fix.** The limit is twice the calls that the gateway's budgets admit, so an excess is refused and not queued. Both calls together take 9 ms.

**Test.** `TestWaitsBlockNoCallOnTheirConnection` in `internal/gateway`.
