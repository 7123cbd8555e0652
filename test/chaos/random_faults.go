package chaos

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/partition"
)

// injector is one of several goroutines whose faults overlap. Each fault ends before its method returns.
type injector struct {
	*run
	random      *rand.Rand
	nodeMutexes []sync.Mutex // Held while a node is paused or down.
}

// runRandomFaults combines kills, pauses and partitions of nodes and clients.
func runRandomFaults(r *run) error {
	config := r.startBackgroundWorkload().workloadConfig
	config.Rate = max(config.Rate/4, 1)
	end, nodeMutexes := readClock()+r.Duration, make([]sync.Mutex, r.NodeCount)
	newInjector := func() *injector {
		return &injector{run: r, random: rand.New(rand.NewPCG(r.random.Uint64(), 0)), nodeMutexes: nodeMutexes}
	}
	processes, network, clients := newInjector(), newInjector(), newInjector()
	var group errgroup.Group
	group.Go(func() error { return processes.repeatUntil(end, processes.interruptNodes) })
	group.Go(func() error { return network.repeatUntil(end, network.partitionOrInterrupt) })
	group.Go(func() error { return clients.repeatUntil(end, func() error { return clients.interruptClient(config) }) })
	err := group.Wait()
	healedAt := readClock()
	err = errors.Join(err, r.writeToAllShards())
	r.raiseDuration("recovery_ms", healedAt)
	return err
}

func (i *injector) repeatUntil(end time.Duration, inject func() error) error {
	for sleep(i.ctx, drawDuration(i.random, 200*time.Millisecond, 2*time.Second)) == nil && readClock() < end {
		if err := inject(); err != nil {
			return err
		}
	}
	return nil
}

func (i *injector) drawFaultDuration() time.Duration {
	return drawDuration(i.random, 20*time.Millisecond, 2500*time.Millisecond)
}

// drawNode returns the oracle's node, a shard's leader or any node.
func (i *injector) drawNode() int {
	node := i.random.IntN(i.NodeCount)
	switch i.random.IntN(3) {
	case 0:
		return i.findLeader(keyspace.MetadataGroup, node)
	case 1:
		return i.findLeader(1+keyspace.GroupID(i.random.IntN(i.ShardCount)), node)
	}
	return node
}

func (i *injector) interruptNodes() error {
	kind, duration := i.random.IntN(12), i.drawFaultDuration()
	if kind == 0 {
		return i.crashAllNodes()
	}
	node := i.drawNode()
	i.nodeMutexes[node].Lock()
	defer i.nodeMutexes[node].Unlock()
	switch {
	case kind <= 2:
		i.addFigure("node_graceful_restarts", 1)
		return i.restartNode(node)
	case kind <= 6:
		i.addFigure("node_pauses", 1)
		return i.pauseNode(node, duration)
	}
	i.addFigure("node_kills", 1)
	return i.crashNode(node, duration)
}

func (i *injector) crashAllNodes() (err error) {
	for node := range i.nodeMutexes {
		i.nodeMutexes[node].Lock()
		defer i.nodeMutexes[node].Unlock()
	}
	i.logger.Print("kill all nodes")
	i.addFigure("cluster_kills", 1)
	i.cluster.KillAll()
	for _, node := range i.random.Perm(i.NodeCount) {
		err = errors.Join(err, i.restartNode(node))
	}
	return err
}

func (i *injector) partitionOrInterrupt() error {
	if i.random.IntN(5) == 0 {
		return i.interruptNodes()
	}
	links := i.listLinksFrom(i.Endpoints[i.drawNode()])
	switch i.random.IntN(4) {
	case 0: // Clients still reach the node, so a deposed leader is asked for reads.
		links = links[:i.NodeCount-1]
	case 1:
		links = slices.DeleteFunc(links, func(partition.Link) bool { return i.random.IntN(2) == 0 })
	}
	return i.blockLinks(links)
}

// blockLinks blocks links, their reverses or both. The blocked messages are either lost or delayed.
func (i *injector) blockLinks(links []partition.Link) error {
	name := "partitions_one_way"
	switch i.random.IntN(3) {
	case 0:
		links = reverseLinks(links)
	case 1:
		links, name = slices.Concat(links, reverseLinks(links)), "partitions_two_way"
	}
	duration, isLossy := i.drawFaultDuration(), i.random.IntN(2) == 0
	i.logger.Printf("block %v for %v, with loss: %t", links, duration, isLossy)
	i.addFigure(name, 1)
	defer i.network.Block(links)()
	err := sleep(i.ctx, duration)
	if isLossy {
		i.network.Reset(links)
	}
	return err
}

// interruptClient starts a client process, pauses or partitions it, and kills it.
func (i *injector) interruptClient(config workloadConfig) error {
	config.Seed = i.random.Uint64()
	client, err := i.startChild(childConfig{Workload: &config})
	if err != nil {
		return err
	}
	defer client.kill()
	if err := sleep(i.ctx, 500*time.Millisecond); err != nil {
		return err
	}
	if process := client.process; i.random.IntN(2) == 0 {
		i.addFigure("client_pauses", 1)
		err = errors.Join(process.Signal(syscall.SIGSTOP), sleep(i.ctx, i.drawFaultDuration()), process.Signal(syscall.SIGCONT))
	} else {
		err = i.blockLinks(i.listLinksFrom(childClientName))
	}
	i.addFigure("client_kills", 1)
	return errors.Join(err, sleep(i.ctx, 500*time.Millisecond))
}
