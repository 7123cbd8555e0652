package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/diskfault"
)

const (
	// healthyInterval lets the workload commit between two cases.
	healthyInterval = 300 * time.Millisecond
	// waitObservation is how long a shard without a trusted majority is offered a read.
	waitObservation = 2 * time.Second
)

// diskLoss damages the replicas of the first shard. Each case starts and ends with a healthy cluster.
type diskLoss struct {
	*run
	status *wire.ClusterStatus // Of the healthy cluster.
	// The indexes of the nodes of the shard's replicas. The disk of target is damaged.
	target, peer, other int
	damagedTables       []os.FileInfo
}

func runDiskLoss(r *run) error {
	status, err := r.getStatus()
	if err != nil {
		return err
	}
	r.startWorkload(r.newWorkloadConfig("background", fullMix, max(r.Rate/2, 1)))
	d := &diskLoss{run: r, status: status}
	if err := d.runCase("restart_peer_down", d.restartWithPeerDown); err != nil {
		return err
	}
	for _, damage := range diskDamages {
		if err := d.runCase(damage.name, func() error { return d.damageAlone(damage) }); err != nil {
			return err
		}
	}
	for _, damage := range diskDamages {
		if err := d.runCase(damage.name+"_peer_down", func() error { return d.damageWithPeerDown(damage) }); err != nil {
			return err
		}
	}
	if err := d.runCase("recover_command", d.recoverWithPeerDown); err != nil {
		return err
	}
	if err := d.runCase("full_disk", d.fillDisk); err != nil {
		return err
	}
	return d.runCase("failed_sync", d.failSyncs)
}

// runCase reports the time from the end of inject until all replicas are voters again.
func (d *diskLoss) runCase(name string, inject func() error) error {
	nodes := d.listReplicaNodes(d.status, d.status.Shards[0])
	order := d.random.Perm(len(nodes))
	d.target, d.peer, d.other = nodes[order[0]], nodes[order[1]], nodes[order[2]]
	d.logger.Printf("case %s on node %d", name, d.target+1)
	err := inject()
	start := readClock()
	if err == nil {
		err = d.waitUntilConfirmed(d.status)
	}
	if err != nil {
		return fmt.Errorf("case %s: %w", name, err)
	}
	d.raiseDuration(name+"_rejoin_ms", start)
	return errors.Join(d.waitUntilReadable(d.listSentinels()), sleep(d.ctx, healthyInterval))
}

func (d *diskLoss) damageAlone(damage diskDamage) error {
	if err := errors.Join(d.prepareDamage(damage), d.writeToAllShards()); err != nil {
		return err
	}
	if err := errors.Join(d.killNodes(d.target), d.restartDamaged(damage)); err != nil {
		return err
	}
	return d.waitForLatentRepair(damage)
}

// damageWithPeerDown leaves the only intact copy of an acknowledged write on a node that is down.
// The two nodes that run form a majority, and neither has the write.
func (d *diskLoss) damageWithPeerDown(damage diskDamage) error {
	if err := d.prepareDamage(damage); err != nil {
		return err
	}
	heal := d.isolateNodes(d.other)
	err := errors.Join(d.writeToAllShards(), d.killNodes(d.peer, d.target))
	err = errors.Join(err, d.restartDamaged(damage))
	heal()
	if err := errors.Join(err, d.checkShardWaits(), d.restartNode(d.peer)); err != nil {
		return err
	}
	return d.waitForLatentRepair(damage)
}

// restartWithPeerDown requires that writes resume without an operator.
func (d *diskLoss) restartWithPeerDown() error {
	if err := errors.Join(d.writeToAllShards(), d.killNodes(d.peer), d.waitUntilPeerIsDemoted(), d.writeToAllShards(), d.killNodes(d.target)); err != nil {
		return err
	}
	start := readClock()
	err := errors.Join(d.restartNode(d.target), d.writeToAllShards())
	d.raiseDuration("restart_peer_down_service_ms", start)
	return errors.Join(err, d.restartNode(d.peer))
}

func (d *diskLoss) waitUntilPeerIsDemoted() error {
	isPeer := func(node *wire.NodeStatus) bool { return node.Address == d.Endpoints[d.peer] }
	peerID := d.status.Nodes[slices.IndexFunc(d.status.Nodes, isPeer)].Id
	return d.waitUntil("the peer is demoted", func(ctx context.Context) error {
		for _, node := range slices.DeleteFunc(slices.Clone(d.status.Nodes), isPeer) {
			report, err := d.admin.GetNodeReport(ctx, node.Address)
			if err != nil {
				return err
			}
			for _, replica := range report.Replicas {
				if status := replica.Status; slices.Contains(status.VoterNodeIds, peerID) && !slices.Contains(status.DemotedNodeIds, peerID) {
					return fmt.Errorf("it is a voter of group %d on %s", status.Group, node.Address)
				}
			}
		}
		return nil
	})
}

// recoverWithPeerDown retires the peer beside a rebooted node, which loses nothing.
func (d *diskLoss) recoverWithPeerDown() error {
	if err := errors.Join(d.writeToAllShards(), d.killNodes(d.peer, d.target), os.RemoveAll(d.getRuntimeDirectory()), d.restartNode(d.target)); err != nil {
		return err
	}
	if err := d.checkShardWaits(); err != nil {
		return err
	}
	start, address := readClock(), d.Endpoints[d.target]
	output, err := runCommand(d.ctx, d.nodeExecutable, "recover", "--lost", d.Endpoints[d.peer], "--confirm-current", address, "--endpoints", address)
	d.logger.Print(output)
	if err == nil {
		err = d.writeToAllShards()
	}
	d.raiseDuration("recover_command_service_ms", start)
	if err := errors.Join(err, os.RemoveAll(d.cluster.NodeDirectory(d.peer)), d.restartNode(d.peer)); err != nil {
		return err
	}
	nodeCount := len(d.status.Nodes)
	return d.waitUntil("the peer has its replicas under a new node ID", func(ctx context.Context) (err error) {
		if d.status, err = d.admin.GetConfirmedStatus(ctx); err == nil && (!d.status.Ready || len(d.status.Nodes) < nodeCount) {
			return fmt.Errorf("the cluster has %d nodes and the problems %v", len(d.status.Nodes), d.status.Problems)
		}
		return err
	})
}

func (d *diskLoss) prepareDamage(damage diskDamage) error {
	directory := d.cluster.NodeDirectory(d.target)
	switch {
	case damage.needsStaleCopy:
		return errors.Join(d.cluster.Pause(d.target), sleep(d.ctx, pollInterval), os.CopyFS(getCopyPath(directory), os.DirFS(directory)), d.cluster.Resume(d.target))
	case damage.isLatent:
		return d.writeUntilFlushed(directory)
	}
	return nil
}

// writeUntilFlushed writes incompressible values until the engine in directory has large tables.
func (d *diskLoss) writeUntilFlushed(directory string) error {
	values := make([]byte, 1<<20)
	return d.waitUntil("the engine has written sstables", func(ctx context.Context) error {
		size := sumSSTableBytes(directory)
		if size >= int64(len(values)) {
			return nil
		}
		for index := range values {
			values[index] = byte(d.random.Uint32())
		}
		err := d.session.client.Update(ctx, func(txn *primakv.Txn) (err error) {
			for value := range slices.Chunk(values, 4096) {
				err = errors.Join(err, txn.Put(fmt.Appendf(nil, "%sfiller/%x", d.keyPrefix, value[:8]), value))
			}
			return err
		})
		return errors.Join(fmt.Errorf("%s has %d bytes of sstables", directory, size), err)
	})
}

func (d *diskLoss) restartDamaged(damage diskDamage) error {
	directory := d.cluster.NodeDirectory(d.target)
	for _, path := range listDamagedStores(directory) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if err := damage.apply(directory, d.random); err != nil {
		return err
	}
	d.damagedTables = slices.DeleteFunc(statSSTables(directory), func(table os.FileInfo) bool { return table.Size() <= 2*diskfault.CorruptionStride })
	return d.restartNode(d.target)
}

func listDamagedStores(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "damaged-*")) // The pattern is valid.
	return paths
}

// waitForLatentRepair waits until the target, which must keep running, has replaced its damaged tables.
func (d *diskLoss) waitForLatentRepair(damage diskDamage) error {
	if !damage.isLatent {
		return nil
	}
	return d.waitUntil("the node has replaced its damaged tables", func(context.Context) error {
		for _, table := range statSSTables(d.cluster.NodeDirectory(d.target)) {
			isSame := func(damaged os.FileInfo) bool {
				return damaged.Name() == table.Name() && damaged.ModTime().Equal(table.ModTime())
			}
			if slices.ContainsFunc(d.damagedTables, isSame) {
				return fmt.Errorf("it still has %s", table.Name())
			}
		}
		return nil
	})
}

// checkShardWaits requires that the first shard answers no read, and that the status says why.
func (d *diskLoss) checkShardWaits() error {
	var group errgroup.Group
	group.Go(d.waitUntilStatusNamesPeer)
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(d.ctx, waitObservation)
		defer cancel()
		if d.readKeys(ctx, d.listSentinels()[:1]) == nil {
			return errors.New("shard 1 answered a read while one replica was down and another was unconfirmed")
		}
		return nil
	})
	return group.Wait()
}

func (d *diskLoss) waitUntilStatusNamesPeer() error {
	return d.waitUntil("the status names the node to start", func(ctx context.Context) error {
		status, err := d.admin.GetStatus(ctx)
		for _, problem := range status.GetProblems() {
			if strings.Contains(problem.Description, "no leader") && strings.Contains(problem.Action, d.Endpoints[d.peer]) {
				d.logger.Printf("status: %s; %s", problem.Description, problem.Action)
				return nil
			}
		}
		return errors.Join(fmt.Errorf("its problems are %v", status.GetProblems()), err)
	})
}
