package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/partition"
)

// This file finds and isolates nodes. A node is identified by its index in Endpoints.

func (r *run) getStatus() (status *wire.ClusterStatus, err error) {
	err = r.waitUntil("the status is available", func(ctx context.Context) error {
		status, err = r.admin.GetStatus(ctx)
		return err
	})
	return status, err
}

func (r *run) getNodeReport(address string) (report *wire.NodeReport, err error) {
	err = r.waitUntil("node "+address+" reports", func(ctx context.Context) error {
		report, err = r.admin.GetNodeReport(ctx, address)
		return err
	})
	return report, err
}

func (r *run) waitUntilReady() error {
	return r.waitUntil("the cluster is ready", r.admin.WaitUntilReady)
}

// findLeader returns the node that was last reported to lead group, or fallback.
func (r *run) findLeader(group keyspace.GroupID, fallback int) int {
	ctx, cancel := context.WithTimeout(r.ctx, 200*time.Millisecond)
	defer cancel()
	status, err := r.admin.GetStatus(ctx)
	if err != nil {
		return fallback
	}
	if node := slices.Index(r.Endpoints, clusterstatus.ListGroups(status)[group].GetLeaderAddress()); node >= 0 {
		return node
	}
	return fallback
}

// listReplicaNodes returns the nodes that should hold a replica of group.
func (r *run) listReplicaNodes(status *wire.ClusterStatus, group *wire.GroupStatus) (nodes []int) {
	for _, node := range status.Nodes {
		if slices.Contains(group.NodeIds, node.Id) {
			nodes = append(nodes, slices.Index(r.Endpoints, node.Address))
		}
	}
	return nodes
}

// listLinksFrom returns the links from sender to every node and client.
func (r *run) listLinksFrom(sender string) (links []partition.Link) {
	for _, receiver := range slices.Concat(r.Endpoints, []string{runnerClientName, childClientName}) {
		if receiver != sender {
			links = append(links, partition.Link{From: sender, To: receiver})
		}
	}
	return links
}

func reverseLinks(links []partition.Link) (reversed []partition.Link) {
	for _, link := range links {
		reversed = append(reversed, link.Reverse())
	}
	return reversed
}

// isolateNodes blocks all traffic of nodes. The blocked messages are lost.
func (r *run) isolateNodes(nodes ...int) (heal func()) {
	var links []partition.Link
	for _, node := range nodes {
		outgoing := r.listLinksFrom(r.Endpoints[node])
		links = slices.Concat(links, outgoing, reverseLinks(outgoing))
		r.logger.Printf("isolate node %d", node+1)
	}
	unblock := r.network.Block(links)
	return func() {
		r.logger.Print("end the isolation")
		r.network.Reset(links)
		unblock()
	}
}

func (r *run) killNodes(nodes ...int) (err error) {
	for _, node := range nodes {
		r.logger.Printf("kill node %d", node+1)
		err = errors.Join(err, r.cluster.Kill(node))
	}
	return err
}

func (r *run) restartNode(node int) error {
	r.logger.Printf("restart node %d", node+1)
	return r.cluster.Restart(node)
}

// pauseNode returns after the node has resumed.
func (r *run) pauseNode(node int, duration time.Duration) error {
	r.logger.Printf("pause node %d for %v", node+1, duration)
	return errors.Join(r.cluster.Pause(node), sleep(r.ctx, duration), r.cluster.Resume(node))
}

// crashNode returns after the node's next process has started.
func (r *run) crashNode(node int, downtime time.Duration) error {
	return errors.Join(r.killNodes(node), sleep(r.ctx, downtime), r.restartNode(node))
}

// waitUntilConfirmed waits until the current process of every node has its replicas confirmed by a
// leader. Unlike waitUntilReady, it does not also wait for the nodes' next periodic reports.
func (r *run) waitUntilConfirmed(status *wire.ClusterStatus) error {
	return r.waitUntil("all replicas are confirmed", func(ctx context.Context) error {
		for _, node := range status.Nodes {
			report, err := r.admin.GetNodeReport(ctx, node.Address)
			if err != nil {
				return err
			}
			confirmedCount, expectedCount := 0, int(node.ReplicaCount)
			if node.HoldsMetadata {
				expectedCount++
			}
			for _, replica := range report.Replicas {
				if clusterstatus.IsConfirmedVoter(replica.Status) && len(replica.Status.LearnerNodeIds) == 0 {
					confirmedCount++
				}
			}
			if confirmedCount < expectedCount {
				return fmt.Errorf("node %s has %d confirmed voters, expected %d: %v", node.Address, confirmedCount, expectedCount, report)
			}
		}
		return nil
	})
}

// listSentinels returns one key on each shard, in the order of the shards.
func (r *run) listSentinels() (keys []string) {
	for _, tag := range findShardTags(r.ShardCount) {
		keys = append(keys, r.keyPrefix+"sentinel/"+tag)
	}
	return keys
}

// writeToAllShards returns once an append to all sentinels is acknowledged.
func (r *run) writeToAllShards() error {
	return r.waitUntil("a transaction on all shards commits", func(ctx context.Context) error {
		return r.session.update(ctx, func(a *attempt) error { return a.appendToLists(r.listSentinels()...) })
	})
}
