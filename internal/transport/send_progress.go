package transport

import "github.com/primakv/primakv/internal/rpc"

var _ rpc.BacklogTracker = (*Pool)(nil)

// TrackBacklog implements rpc.BacklogTracker for the connections that the pool has dialed.
func (p *Pool) TrackBacklog(address string) (getUnsentSize func() int64) {
	connection := (*p.connections.Load())[address]
	if connection == nil {
		return nil
	}
	connection.queue.mutex.Lock()
	defer connection.queue.mutex.Unlock()
	calls := connection.queue.backlog.streamsByID[callStream]
	if calls == nil {
		return nil
	}
	endOffset := calls.totalTakenSize.Load() - int64(calls.takenSize)
	for _, frame := range calls.frames {
		endOffset += int64(frame.getBodySize())
	}
	return func() int64 { return max(endOffset-calls.totalTakenSize.Load(), 0) }
}
