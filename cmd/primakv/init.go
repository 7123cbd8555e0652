package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv/internal/admin"
)

// initTimeoutPerShard raises the default --timeout of a large cluster, whose nodes create and elect many replicas.
const initTimeoutPerShard = 75 * time.Millisecond

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --nodes N --shards S",
		Short: "Create a cluster on running, empty nodes",
		Long: `Create a cluster on running, empty nodes, once. It waits until N nodes are reachable through
--endpoints and the nodes' --join lists, and returns when every shard serves.

With --nodes 1, each shard has one replica and the cluster can never grow. Otherwise each shard has
three replicas, or two until a third node joins.

It refuses nodes that already belong to a cluster, so every address in --endpoints and in the
--join lists must answer. It completes an interrupted init with the same N and S. Concurrent
commands create one cluster. Above 400 shards, the default --timeout is 75ms per shard.`,
		Example: "  primakv init --nodes 3 --shards 128 --endpoints 10.0.0.1:7400",
		Args:    requireArguments(),
	}
	flags := addRequestFlags(command, 30*time.Second)
	var nodeCount, shardCount int
	addSizeFlags(command, &nodeCount, &shardCount)
	markFlagsRequired(command, "nodes", "shards")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("timeout") {
			flags.timeout = max(flags.timeout, time.Duration(shardCount)*initTimeoutPerShard)
		}
		return flags.withAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			if err := client.Init(ctx, nodeCount, shardCount); err != nil {
				return err
			}
			if err := client.WaitUntilReady(ctx); err != nil {
				return fmt.Errorf("the cluster was created, but does not serve yet: %w", err)
			}
			status, err := client.GetStatus(ctx)
			if err != nil {
				return err
			}
			result := struct {
				ClusterID  string `json:"cluster_id"`
				NodeCount  int    `json:"nodes"`
				ShardCount int    `json:"shards"`
			}{status.ClusterId, len(status.Nodes), len(status.Shards)}
			text := fmt.Sprintf("created cluster %s: nodes=%d shards=%d", result.ClusterID, result.NodeCount, result.ShardCount)
			return writeResult(command.OutOrStdout(), flags.json, result, text)
		})
	}
	return command
}
