package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/jobqueue"
)

func addTimeFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.DurationVar(&options.Duration, "duration", bench.DefaultDuration, "measured time")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second, "unmeasured time before --duration")
	flags.DurationVar(&options.Timeout, "timeout", bench.DefaultTimeout, "time after which a transaction counts as failed")
}

func addTrafficFlags(flags *pflag.FlagSet, options *bench.Options, defaultAbandon float64) {
	addTimeFlags(flags, options)
	flags.Float64Var(&options.Rate, "rate", 0, "open loop: write transactions per second, of all generators together")
	flags.Float64Var(&options.BurstRate, "burst-rate", 0, "rate that replaces --rate for the first --burst-duration after the warm-up")
	flags.DurationVar(&options.BurstDuration, "burst-duration", 0, "duration of --burst-rate")
	flags.IntVar(&options.Workers, "workers", 0, fmt.Sprintf(
		"transactions in flight per generator: exactly (default %d), or with --rate at most (default %d)", bench.DefaultWorkers, bench.DefaultMaxInFlight))
	flags.Float64Var(&options.Abandon, "abandon", defaultAbandon, "`fraction` of commits that stop as if the client had crashed")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random choices of tenants and operations")
	flags.StringVar(&options.RunID, "run-id", "", "new name that the generators of a run share (default: from --start-at, or random)")
}

func addTenantFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.StringVar((*string)(&options.Distribution), "distribution", string(bench.Zipf), "distribution of traffic over tenants: uniform or zipf")
	flags.IntVar(&options.Tenants, "tenants", bench.DefaultTenants, "number of tenants; with 1, no queue or counter is partitioned")
}

func addClaimFlags(flags *pflag.FlagSet, options *bench.Options) {
	addTrafficFlags(flags, options, 0)
	addTenantFlags(flags, options)
}

func addHeadScanFlags(flags *pflag.FlagSet, options *bench.Options) {
	addTrafficFlags(flags, options, 0)
	flags.IntVar(&options.Backlog, "backlog", 200_000, "entries in the queue at the start")
}

func addJobQueueFlags(flags *pflag.FlagSet, options *bench.Options) {
	addTrafficFlags(flags, options, 0.01)
	addTenantFlags(flags, options)
	flags.IntVar(&options.Backlog, "backlog", 10_000, "jobs that are ready at the start")
	flags.IntVar(&options.Partitions, "partitions", bench.DefaultPartitions, "partitions of the busiest Zipf tenant's queue; other tenants get them in proportion")
	flags.DurationVar(&options.EndedRetention, "retention", bench.DefaultEndedRetention, "time until a finished job is deleted")
	flags.Int64Var(&options.ResidentKeys, "resident-keys", 0, "number of keys from \"bench load\"; 10% of transactions rewrite one")
	flags.BoolVar(&options.Plain, "plain", false, "use plain scans, reads and puts instead of SkipLocked and Add")
}

func addWakeupFlags(flags *pflag.FlagSet, options *bench.Options) {
	addTimeFlags(flags, options)
	flags.Float64Var(&options.Rate, "rate", 50, "jobs per second, of all generators together; 0 measures only the CPU time of waiting")
	flags.IntVar(&options.Workers, "workers", bench.DefaultWorkers, "waiting workers per generator")
	flags.IntVar(&options.Tenants, "tenants", 0, "queues that those workers share (default and maximum: one for each)")
}

func addBatchFlags(flags *pflag.FlagSet, options *bench.Options) {
	addTimeFlags(flags, options)
	options.BatchSize = bench.DefaultBatchSize
	flags.Var(boundedCount{&options.BatchSize, jobqueue.MaxBatchSize}, "batch-size", "jobs per transaction")
	flags.IntVar(&options.Workers, "workers", bench.DefaultLoadWorkers, "transactions in flight per generator, each on a queue of its own")
}

func addLoadFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Int64Var(&options.Keys, "keys", 0, "number of keys, of all generators together (required)")
	flags.IntVar(&options.Workers, "workers", bench.DefaultLoadWorkers, "transactions in flight per generator")
}

func addOutputFlag(flags *pflag.FlagSet, target *string) {
	flags.StringVar(target, "output", "", "`file` for the result as JSON with its histograms")
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}
