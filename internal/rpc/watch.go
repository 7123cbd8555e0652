package rpc

import "time"

// WatchPollTimeout is how long a leader holds a WatchRequest without events. It sets the cost of an
// idle session, and how soon its client notices a leader that has failed without closing the connection.
const WatchPollTimeout = 2 * time.Second

// ReservationTimeout is how long a skip-locked scan hides an entry that it does not then lock.
const ReservationTimeout = 500 * time.Millisecond
