package node

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

const networkDelay = 200 * time.Microsecond

// cluster runs nodes and one client in virtual time.
type cluster struct {
	t         *testing.T
	scheduler *eventloop.Scheduler
	config    Config // The settings of new processes.
	processes map[string]*process
	client    *router.Router
	// clusterIDsByAddress holds the cluster marker of each machine. If it is nil, every start is on a new machine.
	clusterIDsByAddress map[string]string
	// requestCount counts the requests that nodes have sent.
	requestCount int
	// dropsRequest may be nil. It reports whether the request of a node is lost.
	dropsRequest func(*wire.Request) bool
	// dropsRaftMessage may be nil. It reports whether the message is lost.
	dropsRaftMessage func(*wire.RaftMessage) bool
	// dropsResponses may be nil. It reports whether the responses of address to source, which is nil for the client, are lost.
	dropsResponses func(address string, source *process) bool
	// isPartitioned may be nil. Frames between two nodes are lost if it returns true for their addresses in either order.
	isPartitioned func(first, second string) bool
	// extraDelay is added to networkDelay in each direction between two nodes.
	extraDelay time.Duration
}

// process is one run of a node. It implements eventloop.Loop, and runs nothing once it is stopped.
type process struct {
	*eventloop.Scheduler
	*Node
	engine       *engine.Memory
	log          *wal.Memory
	isStopped    bool
	isCutOff     bool
	isSyncHung   bool
	hasRestarted bool
	failure      error
	// resumeAt ends a pause, as by SIGSTOP, during which callbacks accumulate.
	resumeAt time.Duration
	// clockLag is the total duration of the pauses during which the process's clock has stopped.
	clockLag time.Duration
}

func (p *process) Now() time.Duration { return p.Scheduler.Now() - p.clockLag }

func (p *process) After(delay time.Duration, callback func()) {
	lagAtStart := p.clockLag
	p.Scheduler.After(delay, func() {
		if remaining := max(p.resumeAt-p.Scheduler.Now(), p.clockLag-lagAtStart); remaining > 0 {
			p.After(remaining, callback)
		} else if !p.isStopped {
			callback()
		}
	})
}

// pauseWithClock pauses p for duration and stops its monotonic clock meanwhile, as when a virtual machine is suspended.
func (p *process) pauseWithClock(duration time.Duration) {
	p.resumeAt, p.clockLag = p.Scheduler.Now()+duration, p.clockLag+duration
}

func (p *process) Post(callback func())     { p.After(0, callback) }
func (p *process) Dispatch(callback func()) { p.Post(callback) }

func (p *process) Defer(callback func()) { p.After(0, callback) }

func (p *process) Go(work, done func()) {
	p.Post(func() {
		work()
		p.After(time.Millisecond, done)
	})
}

func (p *process) scheduleSync(complete func()) {
	if !p.isSyncHung {
		p.After(networkDelay, complete)
	}
}

// endpoint implements rpc.Sender for a process, or for the client if source is nil.
type endpoint struct {
	*cluster
	source *process
}

func (e endpoint) SendRequest(address string, request *wire.Request) {
	if e.source != nil {
		if e.requestCount++; e.dropsRequest != nil && e.dropsRequest(request) {
			return
		}
	}
	e.sendFrame(address, &wire.Frame{Requests: []*wire.Request{request.CloneVT()}})
}

func (e endpoint) SendRaft(address string, message *wire.RaftMessage) {
	if e.dropsRaftMessage != nil && e.dropsRaftMessage(message) {
		return
	}
	e.sendFrame(address, &wire.Frame{RaftMessages: []*wire.RaftMessage{message.CloneVT()}})
}

// getDelay returns the one-way delay between e and the node at address.
func (e endpoint) getDelay(address string) time.Duration {
	if e.source == nil || e.source.config.Address == address {
		return networkDelay
	}
	return networkDelay + e.extraDelay
}

func (e endpoint) sendFrame(address string, frame *wire.Frame) {
	e.scheduler.After(e.getDelay(address), func() {
		switch target := e.processes[address]; {
		case target == nil || target.isStopped:
			e.reportDisconnect(address, errors.New("connection refused"))
		case e.source != nil && (e.source.isCutOff || target.isCutOff):
		case e.source != nil && e.isPartitioned != nil && (e.isPartitioned(e.source.config.Address, address) || e.isPartitioned(address, e.source.config.Address)):
		case e.source != nil && e.source.ClusterID() != "" && target.ClusterID() != "" && e.source.ClusterID() != target.ClusterID():
			e.reportDisconnect(address, rpc.ErrClusterMismatch)
		default:
			target.HandleFrame(frame, connection{e, address})
		}
	})
}

func (e endpoint) reportDisconnect(address string, cause error) {
	if e.source == nil {
		e.client.HandleDisconnect(address, cause)
	} else if !e.source.isStopped {
		e.source.ReceiveDisconnect(address, cause)
	}
}

type connection struct {
	endpoint
	address string
}

func (c connection) Respond(response *wire.Response) {
	if c.IsConnectionSilent(c.address) {
		return
	}
	responses := []*wire.Response{response.CloneVT()}
	c.scheduler.After(c.getDelay(c.address), func() {
		if c.source == nil {
			c.client.HandleResponses(c.address, responses)
		} else {
			c.source.ReceiveResponses(c.address, responses)
		}
	})
}

func getAddress(number int) string { return fmt.Sprintf("host%04d:7400", number) }

// startNodes starts uninitialized nodes numbered from 1, which all join the first.
func startNodes(t *testing.T, nodeCount int, config Config) *cluster {
	c := &cluster{t: t, scheduler: eventloop.NewScheduler(1), config: config, processes: make(map[string]*process)}
	c.config.Join, c.config.MemoryLimit, c.config.VersionMemoryLimit = []string{getAddress(1)}, 64<<20, 48<<20
	c.client = c.newClient()
	for number := 1; number <= nodeCount; number++ {
		require.NoError(t, c.startNode(number, nil))
	}
	return c
}

func (c *cluster) newClient() *router.Router {
	return router.New(router.Config{Loop: c.scheduler, Sender: endpoint{cluster: c}, Seeds: []string{getAddress(1), getAddress(2)}})
}

func startCluster(t *testing.T, nodeCount, shardCount int, config Config) *cluster {
	c := startNodes(t, nodeCount, config)
	c.prepareNodes("test", 1, nodeCount, shardCount)
	for number := 1; number <= nodeCount; number++ {
		require.Nil(t, c.activateNode(number, "test"))
	}
	c.waitUntilReady()
	return c
}

// startNode starts a node on what survives of the storage of crashed, or on an empty disk.
func (c *cluster) startNode(number int, crashed *process) (err error) {
	p := &process{Scheduler: c.scheduler, hasRestarted: crashed != nil}
	if crashed == nil {
		p.engine, p.log = engine.NewMemory(), wal.NewMemory(p.scheduleSync)
	} else {
		random := rand.New(rand.NewPCG(uint64(c.scheduler.Now()), 0))
		p.engine, p.log = crashed.engine.Crash(random), crashed.log.Crash(random, p.scheduleSync)
	}
	config := c.config
	config.Address, config.Loops, config.Log, config.Engine = getAddress(number), []eventloop.Loop{p, p}, p.log, p.engine
	config.Sender, config.OnFailure = endpoint{c, p}, func(err error) { p.failure = err }
	if c.clusterIDsByAddress != nil {
		config.PreviousClusterID = c.clusterIDsByAddress[config.Address]
		config.RecordClusterID = func(clusterID string) { c.clusterIDsByAddress[config.Address] = clusterID }
	}
	if p.Node, err = Start(config); err == nil {
		c.processes[config.Address] = p
	}
	return err
}

func (c *cluster) getNode(number int) *process { return c.processes[getAddress(number)] }

func (c *cluster) stopNode(number int) *process {
	c.getNode(number).isStopped = true
	return c.getNode(number)
}

func (c *cluster) restartNode(number int) {
	require.NoError(c.t, c.startNode(number, c.stopNode(number)))
}

// waitUntil advances time in steps until condition holds, for a minute at most.
func (c *cluster) waitUntil(step time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := c.scheduler.Now() + time.Minute; !condition(); c.scheduler.Advance(step) {
		require.Less(c.t, c.scheduler.Now(), deadline, "the condition does not become true")
	}
}

func (c *cluster) awaitResponse(send func(done func(*wire.Response))) (response *wire.Response) {
	send(func(received *wire.Response) { response = received })
	c.waitUntil(networkDelay, func() bool { return response != nil })
	return response
}

func (c *cluster) callNode(number int, request *wire.Request) *wire.Response {
	return c.awaitResponse(func(done func(*wire.Response)) { c.client.CallNode(getAddress(number), request, 5*time.Second, done) })
}

func (c *cluster) callLeader(request *wire.Request) *wire.Response {
	return c.awaitResponse(func(done func(*wire.Response)) { c.client.Call(request, 5*time.Second, done) })
}

// prepareNodes prepares the nodes numbered from first to last.
func (c *cluster) prepareNodes(clusterID string, first, last, shardCount int) {
	var nodes []*wire.Node
	for number := first; number <= last; number++ {
		nodes = append(nodes, &wire.Node{Address: getAddress(number)})
	}
	clusterMap := placement.CreateMap(clusterID, nodes, shardCount)
	clusterMap.ClusterVersion = cmp.Or(c.config.Upgrade.Versions, clusterversion.Supported).Latest
	body := &wire.AdminRequest_PrepareCluster{PrepareCluster: &wire.PrepareClusterRequest{ClusterMap: clusterMap}}
	for number := first; number <= last; number++ {
		require.Nil(c.t, c.callNode(number, newAdminRequest(&wire.AdminRequest{Body: body})).Error)
	}
}

func (c *cluster) activateNode(number int, clusterID string) *wire.Error {
	body := &wire.AdminRequest_ActivateCluster{ActivateCluster: &wire.ActivateClusterRequest{ClusterId: clusterID}}
	return c.callNode(number, newAdminRequest(&wire.AdminRequest{Body: body})).Error
}

func (c *cluster) getStatus() *wire.ClusterStatus {
	body := &wire.AdminRequest_GetClusterStatus{GetClusterStatus: new(wire.GetClusterStatusRequest)}
	return c.callLeader(newAdminRequest(&wire.AdminRequest{Body: body})).GetAdmin().GetClusterStatus()
}

func (c *cluster) waitForStatus(condition func(*wire.ClusterStatus) bool) (status *wire.ClusterStatus) {
	c.t.Helper()
	isMet := false
	defer func() {
		if !isMet {
			c.t.Log("last problems:", status.GetProblems(), "nodes:", status.GetNodes())
		}
	}()
	c.waitUntil(100*time.Millisecond, func() bool {
		status = c.getStatus()
		isMet = status != nil && condition(status)
		return isMet
	})
	return status
}

// waitUntilReady waits until every running node, and then the metadata leader, says so.
func (c *cluster) waitUntilReady() *wire.ClusterStatus {
	c.t.Helper()
	return c.waitForStatus(func(status *wire.ClusterStatus) bool {
		for _, p := range c.processes {
			if !p.isStopped && !p.GetStatus().IsReady {
				return false
			}
		}
		return status.Ready
	})
}

func newTimestampRequest() *wire.Request {
	return &wire.Request{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}
}

func (c *cluster) getTimestamp() uint64 {
	c.t.Helper()
	response := c.callLeader(newTimestampRequest())
	require.Nil(c.t, response.Error)
	return response.GetTimestamps().First
}
