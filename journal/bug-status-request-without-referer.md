# A page that suppresses `Referer` could request the status of an `--insecure` node

**Found by** a developer (a model), by reading, as the limit of [an earlier fix](bug-status-served-to-another-site.md). No real browser was run.

**Cause.** Browsers send `Sec-Fetch-Site` only to HTTPS and loopback URLs, and no `Origin` with a navigation or an image. A page can navigate a window
to the node with `Referrer-Policy: no-referrer`. That request has the headers of one from the address bar.

**A wrong argument.** I had concluded that the node must serve both or neither, and so lose its status page. But the address bar needs only `/`, which is a static file. The page's own request for the status has a `Referer`.

**Fix.** Like the profiler, `/status/cluster.json` refuses a browser's request that has neither `Sec-Fetch-Site` nor the node's own `Referer`. PowerShell, whose `User-Agent` starts like a browser's, is exempt.

**Limit.** Such a page can still request the static files, `/metrics` and the health checks, or open the status page in a window. It can read none of them.

**Test.** `TestStatusRequestOfAPageThatSuppressesRefererIsRefused` failed before. The case "address bar" of `TestOriginGuard` now requests `/`.

**Cost.** At a plaintext address other than loopback, that JSON file cannot be opened from the address bar, and the status page needs a browser that sends `Referer`.
