package router

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// nodeCheckInterval is the least time between two checks for new nodes. Jitter doubles it at most.
const nodeCheckInterval = 2 * time.Second

// checkForNewNodes asks address, which has just responded, for its map if that has more nodes than the current one.
// A client whose leaders keep answering starts no search, and would otherwise know no node once those leaders are lost.
func (r *Router) checkForNewNodes(address string) {
	maps, now := &r.maps, r.loop.Now()
	if !r.isClient || maps.current == nil || now < maps.nextNodeCheckAt {
		return
	}
	isFirstResponse := maps.nextNodeCheckAt == 0
	if maps.nextNodeCheckAt = now + r.addJitter(nodeCheckInterval); isFirstResponse {
		return
	}
	request := NewMapRequest()
	request.GetGetClusterMap().KnownNodeCount = uint32(len(maps.current.Nodes))
	r.CallNode(address, request, mapRequestTimeout, func(response *wire.Response) { r.SetClusterMap(response.GetClusterMap()) })
}
