# Scans at the start of an outage fill a gateway's memory (open)

**Found by** the developers, as [a limit of a fix](bug-gateway-calls-admitted-at-the-start-of-an-outage.md).

**How it shows.** 200 scans arrive just after a shard's last answer to a ping. At a memory limit of 1 GiB, a scan of an available shard is then refused as overloaded. The test runs the gateway's admission against a mock cluster.

**Cause.** The gate trusts an answer for a second, and an admitted scan keeps its memory until its timeout.

**Test.** `TestScansAtTheStartOfAnOutageDelayNoOtherRead` is an expected failure.
