# The job queue through the gateway's gRPC

**Target.** Half of the Go client's rate at a p99 of at most 25 ms. **It is missed:** 4,000 against 30,000 txn/s, or 13%.

All runs: `primakv local` (3 nodes, 8 shards, data in tmpfs) and the generator together on 12 reserved CPUs of an otherwise busy
machine, for 4 or 5 s. Equal runs differ by up to 20%. Every run in the tables was verified, without a failure or violation.

## The benchmark

| option | decision |
| --- | --- |
| a second Go implementation of the layout | No. It would drift from `jobqueue`, and need its own verification. |
| a gateway backend inside `primakv.Txn` | No. Every user of the client would link Connect. |
| `jobqueue` takes an interface | Chosen. `bench jobqueue --gateway` runs the same workload and verification. |

A transaction makes about 1.8 calls: 26% are claims with three, and each claim is followed by an empty poll. The 1% of abandoned
commits still use the Go client, because a gateway's caller cannot stop halfway. The benchmark names no primary key.

| load | Go client | gateway |
| --- | --- | --- |
| 256 workers, txn/s | 36,266 and 31,662 | 10,393, 10,036, 9,338 and 8,447 |
| the same, server CPU per txn | 187 and 200 µs | 843 to 1,056 µs |
| the same, p99 | 14 and 17 ms | 61 to 80 ms |
| p99 at `--rate 3000` | | 12.5 ms |
| `--rate 4000` | | 18.7 and 20.6 ms |
| `--rate 5000` | | 23.2 and 31.4 ms |
| `--rate 7000` | | 71.7 ms |
| `--rate 30000` | 20.5 and 20.7 ms | |

## Attempts

A node's profile is flat. The HTTP/2 handlers take 22%, of which the gateway's own methods are 6%. The HTTP/2 connection's
goroutines take 14%, and the scheduler 8%. Protobuf decoding of requests is 1%.

| change | txn/s | unchanged, alternating |
| --- | --- | --- |
| no flush between a response and its trailers | 9,871 | 10,393 |
| that, and a scan's start key as the primary, which saves a claim one participant | 8,993, 8,380, 8,557 | 10,036, 9,338, 8,447 |
| no flush, the first written key as the primary, and all prewrites in parallel (unsafe, as an upper bound) | 9,480, 9,632, 8,798 | the same three |
| `GOMAXPROCS=4` for each process, one run, not alternating | 12,206 | The Go client gained as much, with 42,040. |

None is kept. The wrong guess was that the random primary and its separate prewrite round are the main cost.

## The limit

A build whose `GetOutcome` returns a constant served 31,426, 32,360 and 34,498 calls/s to 256 callers, at 160 to 179 µs of server CPU
and 100 to 107 µs of client CPU each. **An empty call over `net/http`'s HTTP/2 and Connect costs as much as a whole transaction of
the Go client**, which batches many requests into one frame.

1.8 empty calls take about 490 µs, and the transaction itself 275 µs. That bounds the ratio near 36% even if the gateway adds nothing.
The measured ratio at saturation is about 28%. Reaching 50% needs fewer or cheaper calls. These were not tried: a streaming method
that batches calls, grpc-go's own transport on both sides, and a `Scan` that also returns the records its entries refer to.
