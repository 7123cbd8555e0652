package rpc

import (
	"math"
	"time"
)

// LinkProbeGroup does not exist. A node's transport answers a ping of it on arrival, without an event loop.
const LinkProbeGroup = math.MaxUint32

// BacklogCounter is a Sender whose links have a limited rate.
type BacklogCounter interface {
	// CountBackloggedPeers returns the number of nodes for which messages wait because the link is busy.
	CountBackloggedPeers() int
}

// TransferTracker is a Sender that reports whether its links are transferring data.
type TransferTracker interface {
	// GetIdleTime returns the time since a part of a message last arrived from address, or that node last confirmed
	// the arrival of one. hasProgress is false if neither has happened on the current connection.
	GetIdleTime(address string) (idleTime time.Duration, hasProgress bool)
}

// BacklogTracker is a Sender that reports the progress of requests that wait for a busy link.
type BacklogTracker interface {
	// TrackBacklog returns nil if no request waits for the link to address. Otherwise getUnsentSize returns how many
	// bytes of the requests that wait now are still unsent. Its result never rises.
	TrackBacklog(address string) (getUnsentSize func() int64)
}
