package rpc

// BacklogCounter is a Sender whose links have a limited rate.
type BacklogCounter interface {
	// CountBackloggedPeers returns the number of nodes for which messages wait because the link is busy.
	CountBackloggedPeers() int
}
