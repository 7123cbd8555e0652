# Writes behind one lasting lock made a client refuse unrelated transactions

**Found by** an independent tester (a model) of the clients, with 200 `Add`s per second on a key that an abandoned `Prepare` had locked, while a second client kept the cluster busy.

**Symptom.** 377 to 500 of each 500 `Put`s on another shard failed with `ErrOverloaded` for as long as the lock lasted. On an idle cluster, a burst of 400 such writes stalled the client for about 5 s, and 6 to 8 of 16 `Put`s failed.

**Cause.** A commit that waits for a lock keeps its slot in the client's window. [The fix for reads](bug-lock-waiters-fill-the-window.md) raises the limit while all steps wait for locks, but leaders reported only reads and scans. The writes that timed out also kept the stall check from raising it.

**Fix.** A leader also reports a prewrite or validation, if the lock is undecided and two status intervals old: 1 s, or up to 4 s while primaries answer slowly. Waits for the short locks of a hot key therefore still count as load.
A delegate passes the report on, for forwarded requests and for the commits that it runs. No `Put` failed in one rerun of each case on real processes.

**Cost.** Each such waiter gets two more responses per second, and a client admits more of them. A delegate allocates a callback for each commit and forwarded request. Until the lock has that age, its waiters can still fill the window.

**Tests.** `TestBurstOfWritesBehindALastingLockDelaysNoOtherWrite` in `test/sim` failed on all four commit paths, as with `"5.79s" is not less than "1s"`. `TestPrewriteIsReportedOnlyBehindALastingLock` in `internal/shard` checks the age.
