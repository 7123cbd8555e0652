package admin

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// ShardChecksums holds the checksums of the replicas that the map assigns to one shard.
type ShardChecksums struct {
	Shard    keyspace.GroupID
	Replicas []ReplicaChecksum
}

// ReplicaChecksum summarizes the state of one replica.
type ReplicaChecksum struct {
	NodeID       uint32
	Address      string
	AppliedIndex uint64
	LockCount    uint64
	Checksum     uint64 // Of the latest value of every key.
}

// IsConsistent reports whether all replicas have the same values and lock count. Their applied
// indexes may differ, since watermarks enter the log of an idle shard too.
func (s ShardChecksums) IsConsistent() bool {
	return !slices.ContainsFunc(s.Replicas, func(replica ReplicaChecksum) bool {
		return replica.Checksum != s.Replicas[0].Checksum || replica.LockCount != s.Replicas[0].LockCount
	})
}

// GetChecksums reads all data on every replica, and fails if one is unreachable. The pages are not
// a snapshot, so the replicas are comparable only while nothing writes.
func (c *Client) GetChecksums(ctx context.Context) ([]ShardChecksums, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	shards := make([]ShardChecksums, len(status.Shards))
	replicasByNode := make(map[uint32]map[keyspace.GroupID]*ReplicaChecksum)
	for _, node := range status.Nodes {
		replicasByNode[node.Id] = make(map[keyspace.GroupID]*ReplicaChecksum)
	}
	for index, shard := range status.Shards {
		shards[index] = ShardChecksums{Shard: shard.Group, Replicas: make([]ReplicaChecksum, len(shard.NodeIds))}
		for replicaIndex, nodeID := range shard.NodeIds {
			replicasByNode[nodeID][shard.Group] = &shards[index].Replicas[replicaIndex]
		}
	}
	errs := runConcurrently(len(status.Nodes), func(index int) error {
		return c.fillChecksums(ctx, status.Nodes[index], replicasByNode[status.Nodes[index].Id])
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return shards, nil
}

// fillChecksums sets each of replicas from node.
func (c *Client) fillChecksums(ctx context.Context, node *wire.NodeStatus, replicas map[keyspace.GroupID]*ReplicaChecksum) error {
	if len(replicas) == 0 {
		return nil
	}
	nodeReport, err := c.GetNodeReport(ctx, node.Address)
	if err != nil {
		return err
	}
	for group, replica := range replicas {
		index := slices.IndexFunc(nodeReport.GetReplicas(), func(report *wire.ReplicaReport) bool { return report.GetStatus().GetGroup() == group })
		if index < 0 {
			return fmt.Errorf("node %s: %w: it has no replica of shard %d yet", node.Address, ErrUnavailable, group)
		}
		report := nodeReport.Replicas[index]
		*replica = ReplicaChecksum{NodeID: node.Id, Address: node.Address, AppliedIndex: report.Status.AppliedIndex, LockCount: report.Shard.GetLockCount()}
		if replica.Checksum, err = c.combinePages(ctx, node.Address, group); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) combinePages(ctx context.Context, address string, group keyspace.GroupID) (uint64, error) {
	hasher := xxh3.New()
	for start := []byte(nil); ; {
		body := &wire.AdminRequest_GetChecksum{GetChecksum: &wire.GetChecksumRequest{Group: group, Start: start}}
		response, err := c.callNode(ctx, address, wrapRequest(&wire.AdminRequest{Body: body}), updateTimeout)
		if err != nil {
			return 0, err
		}
		page := response.GetAdmin().GetChecksum()
		_, _ = hasher.Write(binary.LittleEndian.AppendUint64(nil, page.GetSum())) // A hash never fails.
		if start = page.GetNext(); len(start) == 0 {
			return hasher.Sum64(), nil
		}
	}
}
