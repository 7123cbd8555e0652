# Transport: when a connection lingers before its next write

## Problem

A write with its packet costs 15-30 µs of CPU. A client that spreads 300,000 requests/s over 128
connections has one request per 430 µs on each, so a writer that only coalesces what accumulates
during its own system call sends nearly empty frames. A lone transaction must not wait at all.

## Design

One pacer per process counts writes in windows of 5 ms. Above 5,000 writes/s per CPU (30,000 at
most), writers linger *after* each write, so a message on an idle connection leaves at once. The
linger is scaled by the ratio of the write rate to that target, and is limited to 20 µs per active
connection and to 1.5 ms. All lingering writers share one timer.

A fixed linger was rejected without measurement: no one value suits both 3 and 128 connections.

## Timer resolution

`BenchmarkShortSleep`, a sleep of 100 µs in an idle process: `time.Sleep` takes 1,087 µs and a
timerfd read through the network poller takes 155 µs. The pacer uses a timerfd on Linux. Because of
the 55 µs overshoot, the limit per connection was lowered from 33 µs to 20 µs.

## Measurements

`GOMAXPROCS=4 go test ./internal/transport -run '^$' -bench OpenLoop -benchtime 1x`: 100-byte echo
on loopback between two processes, 2 s per run, 3 alternating runs, on a shared 32-vCPU virtual
machine with a load average near 10. CPU is per request, and the client's includes the generator.

| connections | requests/s | linger | responses per frame | client µs | server µs | p50 µs | p99 µs |
| ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 3 | 2,000 | off | 1.0 | 256-275 | 171-176 | 190-208 | 393-417 |
| 3 | 2,000 | on | 1.0 | 260-275 | 162-182 | 201-226 | 413-604 |
| 3 | 300,000 | off | 18-19 | 7.4-7.6 | 7.0-7.1 | 239-255 | 1,023-1,427 |
| 3 | 300,000 | on | 19 | 7.9-8.0 | 6.7-7.1 | 282-294 | 1,180-1,757 |
| 128 | 300,000 | off | 2.3-2.8 | 12.9 | 11.7-12.1 | 535-764 | 4,563-5,582 |
| 128 | 300,000 | on | 4.8-5.4 | 9.5-9.9 | 9.4-9.8 | 1,928-2,110 | 5,399-9,328 |

- With 128 connections, linger saves a quarter of the client's CPU and a fifth of the server's, and
  adds about 1.4 ms to the median round trip. Without it the client uses 3.9 of its 4 CPUs.
- With 3 connections it gains nothing here, and costs the client 6% and the median 45 µs. The
  process makes about 16,000 writes/s, which is below the target of 20,000.

## What did not work

- The aim of keeping system calls a small share of CPU is **not** reached. In the client's profile
  they take 38% with 3 connections and 48% with 128, and `futex` another 15% and 6%. At 1.5 ms, 128
  connections still make about 60,000 writes/s. Only fewer connections per process, more requests
  per process or a longer linger would lower that.
- The first benchmark ran both ends in one process. It saturated its 4 CPUs with 128 connections and
  showed no gain (12.9 µs either way). With 3 connections, its 6 writers lingered for 200 µs, which
  raised the batch from 9 to 29 but cut CPU only from 10.2 to 8.7 µs.
- A lone request costs the server 170 µs of CPU, far more than its system calls. The likely cause is
  thread wakeups on a virtual machine. Writing from the sender's goroutine, at the end of an event
  loop's batch, saves one wakeup per message; see `thread-wakeups.md`.

## Dead connections

`TCP_USER_TIMEOUT` is 2 s, a dial lasts 2 s at most, and dials start 100-200 ms apart at least. By
arithmetic on Linux's retransmission schedule, traffic resumes within about 1.2 s after a partition
heals. This was not measured.
