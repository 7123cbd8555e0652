package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
)

const (
	nodeCount  = 3
	shardCount = 16
)

// fixture is a running cluster and a client of it.
type fixture struct {
	config
	directory string
	cluster   *localcluster.Cluster
	client    *primakv.Client
}

func runOnNewCluster(ctx context.Context, c config, run suite) (err error) {
	f := &fixture{config: c}
	if f.directory, err = os.MkdirTemp("", "operations-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(f.directory)) }()
	launcher := filepath.Join(f.directory, "primakv")
	script := fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %q %q \"$@\"\n", c.serverCPUs, c.executable)
	if err := os.WriteFile(launcher, script, 0o700); err != nil {
		return err
	}
	f.cluster, err = localcluster.Start(ctx, localcluster.Config{Executable: launcher, DataDirectory: filepath.Join(f.directory, "cluster"),
		NodeCount: nodeCount, ShardCount: shardCount, BasePort: c.basePort})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.cluster.Stop()) }()
	if f.client, err = primakv.Open(ctx, primakv.Config{Endpoints: f.cluster.Endpoints()}); err != nil {
		return err
	}
	defer f.client.Close()
	return run(ctx, f)
}

// printLatency calls operation with the indexes from 0, one call at a time for f.duration and at
// least 5 times, and prints the distribution of its latency.
func (f *fixture) printLatency(name string, operation func(index int) error) error {
	var latencies []time.Duration
	for deadline := time.Now().Add(f.duration); len(latencies) < 5 || time.Now().Before(deadline); {
		start := time.Now()
		if err := operation(len(latencies)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	getMilliseconds := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1e3 }
	fmt.Printf("%s: p50 %.2f p99 %.2f ms\n", name, getMilliseconds(50), getMilliseconds(99))
	return nil
}

// printDuration prints how long one call of operation takes.
func printDuration(name string, operation func() error) error {
	start := time.Now()
	if err := operation(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	fmt.Printf("%s: %.2f s\n", name, time.Since(start).Seconds())
	return nil
}

// runTransactions commits write once for each index below count, with workerCount in flight.
func (f *fixture) runTransactions(ctx context.Context, count, workerCount int, write func(txn *primakv.Txn, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range workerCount {
		group.Go(func() error {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				if err := f.client.Update(ctx, func(txn *primakv.Txn) error { return write(txn, index) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
