# A page that suppresses `Referer` can request the status of an `--insecure` node

**Found by** a developer (a model), by reading, as the limit of [an earlier fix](bug-status-served-to-another-site.md). No real browser was run. It stays open.

**Cause.** Browsers send `Sec-Fetch-Site` only to HTTPS and loopback URLs, and no `Origin` with a navigation or an image. A page can navigate a window
to the node with `Referrer-Policy: no-referrer`. That request has the headers of one from the address bar.

**Why it is not fixed.** The node sees only the request, so it serves both or neither, and neither removes the status page from such a node. A check of `Accept` would refuse images, but not the navigation.

**Effect.** Only a `GET` passes, since a cross-site `POST` has an `Origin`, and the profiler requires a `Referer`. The page cannot read the response. With TLS or on loopback, the request is refused.

**Test.** `TestStatusRequestOfAPageThatSuppressesRefererIsRefused` asserts those two refusals, and is an expected failure for the `GET`.
