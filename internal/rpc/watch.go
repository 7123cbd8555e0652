package rpc

import "time"

// WatchPollTimeout is how long a leader holds a WatchRequest without events. It sets the cost of an
// idle session, and how soon its client notices a leader that has failed without closing the connection.
const WatchPollTimeout = 2 * time.Second
