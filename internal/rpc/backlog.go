package rpc

// BacklogCounter is a Sender whose links have a limited rate.
type BacklogCounter interface {
	// CountBackloggedPeers returns the number of nodes for which messages wait because the link is busy.
	CountBackloggedPeers() int
}

// BacklogTracker is a Sender that reports the progress of requests that wait for a busy link.
type BacklogTracker interface {
	// TrackBacklog returns nil if no request waits for the link to address. Otherwise getUnsentSize returns how many
	// bytes of the requests that wait now are still unsent. Its result never rises.
	TrackBacklog(address string) (getUnsentSize func() int64)
}
