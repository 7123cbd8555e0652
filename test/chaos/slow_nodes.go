package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/diskfault/syncfault"
	"github.com/primakv/primakv/test/partition"
)

const slowSyncDelay = 300 * time.Millisecond

var slowNodeInterferences = []interference{
	{name: "no-interference", apply: func(context.Context, *run) error { return nil }}, // It shows how much p99 varies by itself.
	{name: "slow-sync", variant: syncFaultBuild, apply: applyToVictim(requireDiagnosis(wire.DelayCause_DELAY_DISK, delaySyncs(slowSyncDelay)))},
	{name: "hung-sync", variant: syncFaultBuild, apply: applyToVictim(requireDiagnosis(wire.DelayCause_DELAY_DISK, delaySyncs(time.Hour)))},
	{name: "short-pauses", apply: applyToVictim(requireDiagnosis(wire.DelayCause_DELAY_CPU, throttleProcess(40*time.Millisecond, 200*time.Millisecond)))},
	{name: "long-pauses", apply: applyToVictim(requireDiagnosis(wire.DelayCause_DELAY_CPU, throttleProcess(100*time.Millisecond, 500*time.Millisecond)))},
	{name: "alternating-sync", variant: syncFaultBuild, apply: applyToVictim(alternateSyncDelay)},
	{name: "retransmissions", usesProxies: true, apply: applyToVictim(requireDiagnosis(wire.DelayCause_DELAY_NETWORK, stallLinks))},
	{name: "oracle-link", usesProxies: true, variant: syncFaultBuild, apply: blockOracleLink},
	{name: "leader-link", usesProxies: true, apply: applyToVictim(blockLeaderLink)},
	{name: "isolation", usesProxies: true, apply: applyToVictim(isolateVictim)},
	{name: "kill", apply: applyToVictim(killVictim)},
	{name: "restart-backlog", prepare: fillLogs, apply: applyToVictim(restartVictim)},
	{name: "rolling-restart", apply: restartNodesInTurn},
}

// nodeFault is interference.apply for one node.
type nodeFault func(ctx context.Context, r *run, victim int) error

func applyToVictim(fault nodeFault) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		victim, err := r.selectVictim()
		if err != nil {
			return err
		}
		return fault(ctx, r, victim)
	}
}

func delaySyncs(delay time.Duration) nodeFault {
	return func(ctx context.Context, r *run, victim int) error {
		if err := syncfault.SetDelay(r.cluster.PID(victim), delay); err != nil {
			return err
		}
		<-ctx.Done()
		return syncfault.SetDelay(r.cluster.PID(victim), 0)
	}
}

// throttleProcess lets the victim run for runTime of every period.
func throttleProcess(runTime, period time.Duration) nodeFault {
	return func(ctx context.Context, r *run, victim int) (err error) {
		for ; err == nil && ctx.Err() == nil; _ = sleep(ctx, runTime) {
			err = r.pauseNode(victim, period-runTime)
		}
		return err
	}
}

// delaySyncsBriefly lasts long enough for the victim to transfer its leaderships.
func delaySyncsBriefly(ctx context.Context, r *run, victim int) error {
	ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	return delaySyncs(slowSyncDelay)(ctx, r, victim)
}

func alternateSyncDelay(ctx context.Context, r *run, victim int) (err error) {
	for ; err == nil && ctx.Err() == nil; _ = sleep(ctx, 5*time.Second) {
		err = delaySyncsBriefly(ctx, r, victim)
	}
	return err
}

// stallLinks imitates packet loss: each link of the victim has about one retransmission timeout per second.
func stallLinks(ctx context.Context, r *run, victim int) error {
	const retransmissionTimeout = 200 * time.Millisecond
	var stalling sync.WaitGroup
	outgoing := r.listLinksFrom(r.Endpoints[victim])
	for _, link := range slices.Concat(outgoing, reverseLinks(outgoing)) {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		stalling.Go(func() {
			for sleep(ctx, drawDuration(random, 0, 8*retransmissionTimeout)) == nil {
				unblock := r.network.Block([]partition.Link{link})
				time.Sleep(retransmissionTimeout)
				unblock()
			}
		})
	}
	stalling.Wait()
	return nil
}

// blockBetween stops the traffic between two nodes.
func (r *run) blockBetween(a, b int) (unblock func()) {
	r.logger.Printf("block the link between nodes %d and %d", a+1, b+1)
	link := partition.Link{From: r.Endpoints[a], To: r.Endpoints[b]}
	return r.network.Block([]partition.Link{link, link.Reverse()})
}

// blockOracleLink moves a shard's leadership to a node that cannot reach the oracle's leader.
func blockOracleLink(ctx context.Context, r *run) error {
	status, err := r.getStatus()
	if err != nil {
		return err
	}
	nodesByID, oracleID := map[uint32]int{}, status.Metadata.LeaderNodeId
	for _, node := range status.Nodes {
		nodesByID[node.Id] = slices.Index(r.Endpoints, node.Address)
	}
	for _, shard := range status.Shards {
		// The second node is the first in line for the leadership.
		if leaderID, successorID := shard.NodeIds[0], shard.NodeIds[1]; leaderID != oracleID && successorID != oracleID {
			unblock := r.blockBetween(nodesByID[successorID], nodesByID[oracleID])
			err := delaySyncsBriefly(ctx, r, nodesByID[leaderID])
			<-ctx.Done()
			unblock()
			return err
		}
	}
	return fmt.Errorf("each of the %d shards has the oracle's node among its first two", r.ShardCount)
}

// blockLeaderLink separates the locks of some abandoned commits from their primaries.
func blockLeaderLink(ctx context.Context, r *run, victim int) error {
	defer r.blockBetween(victim, (victim+r.NodeCount-1)%r.NodeCount)()
	<-ctx.Done()
	return nil
}

func isolateVictim(ctx context.Context, r *run, victim int) error {
	defer r.isolateNodes(victim)()
	<-ctx.Done()
	return nil
}

func killVictim(_ context.Context, r *run, victim int) error { return r.crashNode(victim, r.Duration) }

func restartVictim(_ context.Context, r *run, victim int) error { return r.crashNode(victim, 0) }

// fillLogs writes about 1 GiB to each node, so that a restarted one has a long log to apply.
func fillLogs(r *run) error {
	keysPerNode := int64(3_500_000) // Of 100 bytes, with three replicas each.
	if r.IsQuick {
		keysPerNode = 5000
	}
	result, err := bench.RunLoad(r.ctx, r.session.client, bench.Options{Keys: keysPerNode * int64(r.NodeCount)})
	return errors.Join(err, result.Err())
}

// restartNodesInTurn stops each node with SIGTERM, once the previous one has caught up.
func restartNodesInTurn(ctx context.Context, r *run) error {
	status, err := r.getStatus()
	for node := 0; err == nil && ctx.Err() == nil && node < r.NodeCount; node++ {
		err = errors.Join(r.restartNode(node), r.waitUntilConfirmed(status))
		_ = sleep(ctx, r.Duration/time.Duration(r.NodeCount+2))
	}
	return err
}
