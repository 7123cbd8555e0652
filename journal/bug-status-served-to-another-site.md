# Another site's page could request `/status/cluster.json` at `0.0.0.0`

**Found by** an independent tester (a model), as a suspicion.

**Cause.** Browsers mark no request to such a URL as cross-site, and the check of `Referer` covered only the profiler.

**Fix.** On every path, a browser's request is refused if its `Referer` names another host, or its `Host` is `0.0.0.0` or `[::]`. No real browser was run.
On a plaintext address other than loopback, a page that suppresses `Referer` still looks like the address bar. It cannot read the response.

**Test.** `TestOriginGuard` in `internal/server`.
