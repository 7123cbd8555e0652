# Idle connections made nodes exit

**Found by** an independent tester (a model) of the gateway, and another of disk faults.

**How it showed.** More idle connections than `RLIMIT_NOFILE`, even without a certificate, made the creation of the next log segment fail, which stops a node.

**Cause.** The listener accepted without a limit, and the table cache was a fixed 4,096 files.

**Fix.** The descriptor limit is divided among tables, accepted connections and the rest. At its share, a new connection replaces the oldest that has sent no
request or is idle. Clients may keep only three quarters busy, so that a restarted peer and `status` can still connect. Excess clients are refused with the reason.

**Failed attempt.** The first fix read the limit once at the start. Both testers' cases still ended the nodes, because they lower it with `prlimit`
afterward. It is now read for each connection. The size of the table cache is still chosen at the start.

**Rejected.** A listener that stops accepting at the limit: peers without a certificate would then keep out all others.

**Test.** `TestConnectionsWithoutCertificateKeepNobodyOut`; `TestExcessConnectionsLeaveTheStorageItsDescriptors`.
