package transport

import "github.com/primakv/primakv/internal/rpc"

var _ rpc.BacklogCounter = (*Pool)(nil)

// CountBackloggedPeers implements rpc.BacklogCounter.
func (p *Pool) CountBackloggedPeers() int {
	addresses := map[string]struct{}{}
	for _, connections := range []connectionMap{*p.connections.Load(), *p.sharedConnections.Load()} {
		for address, c := range connections {
			if c.queue.unsentSize.Load() > maxDirectSize {
				addresses[address] = struct{}{}
			}
		}
	}
	return len(addresses)
}
