package client

import (
	"runtime"
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/transport"
)

// maxLaneCount bounds the load on the oracle, to which each lane sends its own requests.
const maxLaneCount = 8

// lane runs a share of the transactions, in parallel with the other lanes. All lanes use the same
// connections, so their requests share frames. A lane's index is the IDPrefix of its router.
type lane struct {
	loop        *eventloop.Runner
	router      *router.Router
	coordinator *coordinator.Coordinator // Nil until the cluster map is known.
}

// startLanes requires c.pool.
func (c *Client) startLanes(endpoints []string) {
	c.lanes = make([]lane, min((runtime.GOMAXPROCS(0)+1)/2, maxLaneCount))
	c.load = newLoadController(len(c.lanes), c)
	for index := range c.lanes {
		loop := eventloop.StartRunner(transport.ProcessFlusher)
		config := router.Config{Loop: loop, Sender: c.pool.BindLoop(loop), Seeds: slices.Clone(endpoints), IDPrefix: uint8(index)}
		c.lanes[index] = lane{loop: loop, router: router.New(config)}
	}
	// The load controller uses every lane.
	firstLoop := c.lanes[0].loop
	firstLoop.Post(func() { firstLoop.SetBatchRecorder(c.load.recordBatch) })
}

func (c *Client) chooseCoordinator() *coordinator.Coordinator {
	return c.lanes[c.load.chooseLane()].coordinator
}

// prepareLane passes on the cluster map, because all nodes may have been replaced while the lane was idle.
func (c *Client) prepareLane(index uint32) {
	l, clusterMap := &c.lanes[index], c.lanes[0].router.ClusterMap()
	l.loop.Post(func() { l.router.SetClusterMap(clusterMap) })
}

// setBatching trades a fraction of a millisecond per request for fewer system calls and wake-ups.
func (c *Client) setBatching(isBatching bool) {
	for index := range c.lanes {
		c.lanes[index].loop.SetYielding(isBatching)
	}
	if isBatching {
		c.pool.SetMinLinger(batchingLinger)
	} else {
		c.pool.SetMinLinger(0)
	}
}

// receiver passes the pool's events to the routers.
type receiver struct{ client *Client }

func (r receiver) ReceiveResponses(address string, responses []*wire.Response) {
	// Each lane's router ignores the responses of the others.
	var hasResponses [maxLaneCount]bool
	for _, response := range responses {
		hasResponses[router.IDPrefixOf(response)%maxLaneCount] = true
	}
	for index := range r.client.lanes {
		if l := &r.client.lanes[index]; hasResponses[index] {
			l.loop.Dispatch(func() { l.router.HandleResponses(address, responses) })
		}
	}
}

func (r receiver) ReceiveDisconnect(address string, cause error) {
	for index := range r.client.lanes {
		l := &r.client.lanes[index]
		l.loop.Post(func() { l.router.HandleDisconnect(address, cause) })
	}
}
