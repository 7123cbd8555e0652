package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/internal/server"
)

const (
	defaultBasePort = 7400
	// maxPrintedEndpoints keeps the ready line short. A client needs only one reachable endpoint.
	maxPrintedEndpoints = 5
	slowStartThreshold  = 15 * time.Second
)

func newLocalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "local --data-dir DIRECTORY",
		Short: "Run a cluster on this machine, one process per node",
		Long: `Run a cluster on this machine in the foreground, with one "server" process per node.

It prints a line that starts with "ready" once every shard serves, keeps running when a node exits, and
stops the nodes on SIGINT or SIGTERM. A directory that holds a cluster is resumed with its own node
count, shard count and ports. The directory contains:

  pids        the nodes' process IDs, one per line
  node-N/     the data of node N, counted from 1
  node-N.log  its log`,
		Example: `  primakv local --data-dir /tmp/primakv
  primakv local --data-dir /tmp/large --nodes 12 --shards 128 --base-port 7500 --memory-limit 512MiB`,
		Args: requireArguments(),
	}
	config := localcluster.Config{NodeCount: localcluster.DefaultNodeCount, ShardCount: localcluster.DefaultShardCount}
	flags := command.Flags()
	addDataDirectoryFlag(command, &config.DataDirectory, "`directory` of the cluster; created if absent")
	addSizeFlags(command, &config.NodeCount, &config.ShardCount)
	flags.IntVar(&config.BasePort, "base-port", defaultBasePort, "first of the nodes' consecutive `port`s; 0 takes any free ports")
	settings := addNodeSettings(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err = server.CheckMemoryLimit(int64(settings.memoryLimit)); err != nil {
			return usageError{err}
		}
		if localcluster.Exists(config.DataDirectory) {
			// Only an explicit value has to agree with the stored cluster.
			for name, value := range map[string]*int{"nodes": &config.NodeCount, "shards": &config.ShardCount, "base-port": &config.BasePort} {
				if !flags.Changed(name) {
					*value = 0
				}
			}
		}
		if config.TLS, err = loadTLS(settings.certificateDirectory, security.LoadClientConfig); err != nil {
			return err
		}
		config.ServerArguments = settings.listArguments()
		cluster, err := startLocalCluster(command.Context(), config, settings.detachFromLogReader(command))
		if err != nil {
			return err
		}
		if err = writeReadyLine(command.OutOrStdout(), settings.json, cluster); err == nil {
			<-command.Context().Done()
		}
		return errors.Join(err, cluster.Stop())
	}
	return command
}

// startLocalCluster runs the nodes from this binary, and reports a slow start and each unexpected
// exit to diagnostics.
func startLocalCluster(ctx context.Context, config localcluster.Config, diagnostics io.Writer) (*localcluster.Cluster, error) {
	var err error
	if config.Executable, err = os.Executable(); err != nil {
		return nil, fmt.Errorf("locate the primakv binary: %w", err)
	}
	config.OnExit = func(_ int, err error) { fmt.Fprintln(diagnostics, escapeControlCharacters(err.Error())) }
	slowStart := time.AfterFunc(slowStartThreshold, func() {
		fmt.Fprintf(diagnostics, "still starting after %v; 'primakv status' and the logs in %s say why\n", slowStartThreshold, config.DataDirectory)
	})
	defer slowStart.Stop()
	cluster, err := localcluster.Start(ctx, config)
	if errors.Is(err, localcluster.ErrInvalidConfig) {
		return nil, usageError{err}
	}
	return cluster, err
}

func writeReadyLine(output io.Writer, asJSON bool, cluster *localcluster.Cluster) error {
	endpoints := cluster.Endpoints()
	result := struct {
		Ready      bool     `json:"ready"`
		NodeCount  int      `json:"nodes"`
		ShardCount int      `json:"shards"`
		Endpoints  []string `json:"endpoints"`
	}{true, len(endpoints), cluster.ShardCount(), endpoints}
	text := fmt.Sprintf("ready nodes=%d shards=%d endpoints=%s",
		result.NodeCount, result.ShardCount, strings.Join(endpoints[:min(len(endpoints), maxPrintedEndpoints)], ","))
	return writeResult(output, asJSON, result, text)
}
