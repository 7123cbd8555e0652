package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/bench"
)

const (
	// failoverWarmup lets the heaps of new nodes reach their size.
	failoverWarmup = 15 * time.Second
	timeBeforeKill = 2 * time.Second
	timeAfterKill  = 8 * time.Second
	// p99LimitMilliseconds is the latency at which the cluster counts as recovered.
	p99LimitMilliseconds = 25
	// seriesInterval is the resolution of bench.Result.Series.
	seriesInterval = 500 * time.Millisecond
)

func measureOracleFailover(ctx context.Context, f *fixture) error {
	return f.measureFailover(ctx, "kill -9 the oracle's leader", func(oracleIndex int) int { return oracleIndex })
}

// measureShardFailover kills a node that leads shards but not the oracle.
func measureShardFailover(ctx context.Context, f *fixture) error {
	return f.measureFailover(ctx, "kill -9 a shard leader", func(oracleIndex int) int { return (oracleIndex + 1) % nodeCount })
}

// measureFailover kills a node during an open-loop claim run. Latency counts from a transaction's
// scheduled start, so it includes the backlog. The node stays down.
func (f *fixture) measureFailover(ctx context.Context, name string, pickNode func(oracleIndex int) int) error {
	adminClient := f.cluster.DialAdmin()
	defer adminClient.Close()
	group, ctx := errgroup.WithContext(ctx)
	var killTime time.Time
	killNode := func() error {
		if err := sleep(ctx, timeBeforeKill); err != nil {
			return err
		}
		status, err := adminClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		oracleIndex := slices.Index(f.cluster.Endpoints(), status.Metadata.GetLeaderAddress())
		if oracleIndex < 0 {
			return errors.New("the oracle has no leader")
		}
		killTime = time.Now()
		return f.cluster.Kill(pickNode(oracleIndex))
	}
	result, err := bench.RunClaim(ctx, f.client, bench.Options{Distribution: bench.Uniform, Rate: f.failoverRate,
		Warmup: failoverWarmup, Duration: timeBeforeKill + timeAfterKill, OnStart: func() { group.Go(killNode) }})
	if err := errors.Join(err, group.Wait(), result.Err()); err != nil {
		return err
	}
	fmt.Printf("%s: %s, max %.0f ms, %d failed\n", name, describeRecovery(result.Series, killTime), result.MaxMilliseconds, result.Failed)
	return nil
}

// describeRecovery reports the end of the last interval after killTime that was idle or slow, and the
// p99 of every interval from the one before killTime.
func describeRecovery(series []bench.Interval, killTime time.Time) string {
	var recoveryTime time.Duration
	var percentiles []int
	for _, interval := range series {
		end := time.UnixMilli(int64(interval.StartUnix * 1e3)).Add(seriesInterval).Sub(killTime)
		if end < -seriesInterval || end > timeAfterKill {
			continue
		}
		percentiles = append(percentiles, int(interval.P99Milliseconds))
		if end > 0 && (interval.TxnPerSecond == 0 || interval.P99Milliseconds > p99LimitMilliseconds) {
			recoveryTime = end
		}
	}
	return fmt.Sprintf("p99 back after %.1f s %v", recoveryTime.Seconds(), percentiles)
}
