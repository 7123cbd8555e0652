package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/wire"
)

const (
	demoDuration  = 10 * time.Second
	demoKillDelay = 4 * time.Second
	// demoRatePerCPU leaves most of a machine idle, although it runs the nodes and the client.
	demoRatePerCPU = 500
	demoMaxRate    = 4000
	// demoMaxInFlight keeps the backlog of a starved machine in the generator. With the default,
	// transactions time out in the client. See journal/overload.md.
	demoMaxInFlight = 1000
	// demoMaxStartDelay lowers the rate on a busy machine. It exceeds a failover, which the latencies therefore include.
	demoMaxStartDelay = 2 * time.Second
	// demoStartTimeout ends a start that is stuck. Each later request has a timeout of its own.
	demoStartTimeout = 2 * time.Minute
)

func newDemoCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a job queue on a temporary cluster, kill a leader and verify the result",
		Long: `Start 3 node processes in a temporary directory, run the job queue workload at a moderate rate, and
kill a leader with SIGKILL under load. Then verify that no job was lost or duplicated and no lock is left,
print the figures and remove everything.

The rate falls on a busy machine. The latency figures include the failover. "primakv bench" measures peak throughput.`,
		Example: `  primakv demo
  primakv demo --json | jq .violations`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := runDemo(command.Context(), command.ErrOrStderr())
			if err != nil {
				return err
			}
			return reportBenchResult(command, result, "", asJSON)
		},
	}
	addJSONFlag(command.Flags(), &asJSON)
	return command
}

func runDemo(ctx context.Context, progress io.Writer) (result bench.Result, err error) {
	directory, err := os.MkdirTemp("", "primakv-demo-")
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	fmt.Fprintf(progress, "starting %d nodes with %d shards in %s\n", localcluster.DefaultNodeCount, localcluster.DefaultShardCount, directory)
	// No node restarts, so none needs a marker, which would outlive the demo.
	config := localcluster.Config{DataDirectory: directory, ServerArguments: []string{"--memory-limit=512MiB", "--runtime-dir="}}
	startCtx, cancel := context.WithTimeout(ctx, demoStartTimeout)
	defer cancel()
	cluster, err := startLocalCluster(startCtx, config, progress)
	if err != nil {
		return result, err
	}
	defer func() {
		cluster.KillAll() // The data is about to be removed, so a graceful stop would gain nothing.
		err = errors.Join(err, cluster.Stop())
	}()
	client, err := primakv.Open(startCtx, primakv.Config{Endpoints: cluster.Endpoints()})
	if err != nil {
		return result, err
	}
	defer client.Close()
	result, err = runJobQueueWithFailure(ctx, cluster, client, progress)
	if errors.Is(err, primakv.ErrOutcomeUnknown) && ctx.Err() != nil {
		err = ctx.Err() // The cluster is about to be removed, so no outcome is left to resolve.
	}
	return result, err
}

func runJobQueueWithFailure(ctx context.Context, cluster *localcluster.Cluster, client *primakv.Client, progress io.Writer) (result bench.Result, err error) {
	killTime := make(chan struct{})
	options := bench.Options{
		Duration:      demoDuration,
		Rate:          min(demoRatePerCPU*float64(runtime.GOMAXPROCS(0)), demoMaxRate),
		Workers:       demoMaxInFlight,
		MaxStartDelay: demoMaxStartDelay,
		Abandon:       0.01,
		Backlog:       5000,
		// Short periods, so that leases expire and finished jobs are deleted within demoDuration.
		LeaseDuration:  3 * time.Second,
		EndedRetention: 2 * time.Second,
		Progress:       progress,
		OnStart:        func() { time.AfterFunc(demoKillDelay, func() { close(killTime) }) },
	}
	fmt.Fprintf(progress, "running the job queue for %v at %.0f transactions per second\n", options.Duration, options.Rate)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result, err = bench.RunJobQueue(ctx, client, options)
		return err
	})
	group.Go(func() error {
		select {
		case <-killTime:
			return killBusiestLeader(ctx, cluster, progress)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	err = group.Wait()
	return result, err
}

// killBusiestLeader kills the node that leads the most shards.
func killBusiestLeader(ctx context.Context, cluster *localcluster.Cluster, progress io.Writer) error {
	client := cluster.DialAdmin()
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, demoDuration)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("find a leader to kill: %w", err)
	}
	node := slices.MaxFunc(status.Nodes, func(a, b *wire.NodeStatus) int { return cmp.Compare(a.LeaderCount, b.LeaderCount) })
	index := slices.Index(cluster.Endpoints(), node.Address)
	if err := cluster.Kill(index); err != nil {
		return err
	}
	fmt.Fprintf(progress, "killed node %d (pid %d) with SIGKILL; it led %d of %d shards\n", node.Id, cluster.PID(index), node.LeaderCount, len(status.Shards))
	return nil
}
