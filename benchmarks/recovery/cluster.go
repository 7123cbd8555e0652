package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/partition"
)

// zoneCount zones take turns in the order of the nodes' indexes.
const zoneCount = 3

// cluster is a local cluster whose nodes are reached only through the proxies of network.
type cluster struct {
	*localcluster.Cluster
	options
	network *partition.Network
	pidFile string
}

// startCluster returns once every shard serves. The caller must call KillAll and Stop.
func startCluster(ctx context.Context, o options, directory string, network *partition.Network) (*cluster, error) {
	wrapperPath, dataDirectory := filepath.Join(directory, "server"), filepath.Join(directory, "data")
	script := fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %q %q \"$@\"\n", o.serverCPUs, o.executable)
	if err := os.WriteFile(wrapperPath, script, 0o700); err != nil {
		return nil, err
	}
	started, err := localcluster.Start(ctx, localcluster.Config{
		Executable: wrapperPath, DataDirectory: dataDirectory,
		NodeCount: o.nodeCount, ShardCount: o.shardCount, BasePort: o.basePort,
		ServerArguments:  []string{"--memory-limit", o.memoryLimit},
		GetNodeArguments: func(index int) []string { return []string{"--zone", "zone-" + strconv.Itoa(index%zoneCount+1)} },
		Advertise:        func(_ int, listenAddress string) (string, error) { return network.AddProxy(listenAddress) },
	})
	if err != nil {
		return nil, err
	}
	return &cluster{Cluster: started, options: o, network: network, pidFile: filepath.Join(dataDirectory, "pids")}, nil
}

// findSlowNodes returns the indexes of slowNodeCount nodes that share a shard, and hold no replica
// of the metadata group.
func (c *cluster) findSlowNodes(ctx context.Context) ([]int, error) {
	if c.slowNodeCount == 0 {
		return nil, nil
	}
	client := c.DialAdmin()
	defer client.Close()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	indexByID := map[uint32]int{}
	for _, node := range status.Nodes {
		if !node.HoldsMetadata {
			indexByID[node.Id] = slices.Index(c.Endpoints(), node.Address)
		}
	}
	for _, shard := range status.Shards {
		var indexes []int
		for _, id := range shard.NodeIds {
			if index, isEligible := indexByID[id]; isEligible {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) >= c.slowNodeCount {
			return indexes[:c.slowNodeCount], nil
		}
	}
	return nil, fmt.Errorf("--slow-nodes is %d, but no shard has that many replicas outside the metadata group's nodes", c.slowNodeCount)
}
