# `bench headscan` seemed to hang after its cluster had stopped

**Found by** the model that measured the one-machine figures, whose round timed out. It is no bug.

**How it showed.** `bench headscan` had not exited, and `bench jobqueue --clients 500` once took over 2 minutes.

**Cause.** A benchmark must learn each unknown outcome before it can verify the data, and tries for 2 minutes.

**Check.** With the cluster stopped after 4 s of an 8 s run, it exited with code 4 after 133 s. A first attempt with a limit of 100 s wrongly looked like a hang.
A run of 8 s with 500 clients on 3 nodes took 15 s. Nothing was changed.
