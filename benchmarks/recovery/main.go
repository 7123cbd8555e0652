// Command recovery runs an open loop of the jobqueue workload through one fault, on a fresh local
// cluster in three zones. It prints a timeline, and exits with 1 unless the data verifies and the
// cluster recovers within --max-recovery. It needs Linux and taskset.
//
//	taskset -c 3-5 recovery --server-cpus 0-2 --rate 10000 [FLAGS] [-- FLAGS OF "primakv bench jobqueue"]
//
// The generators and the proxies that delay the network inherit the CPUs of this command. With
// --rate 0 it runs a closed loop, which measures the peak. See journal/recovery-benchmark.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	executable, serverCPUs, memoryLimit string
	nodeCount, shardCount, basePort     int
	roundTrip                           time.Duration

	rate                        float64
	generatorCount, workerCount int
	duration                    time.Duration
	benchArguments              []string

	fault                     string
	faultOffset, faultTime    time.Duration
	slowNodeCount             int
	slowRunTime, slowStopTime time.Duration

	maxRecoveryTime, rowInterval time.Duration
	outputDirectory              string
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "recovery:", err)
		os.Exit(1)
	}
}

func run(arguments []string) error {
	o, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	measured, err := measureRecovery(ctx, o)
	if err != nil {
		return err
	}
	return errors.Join(measured.writeText(os.Stdout, o.rowInterval), measured.result.Err(), measured.checkRecovery(o))
}

func parseOptions(arguments []string) (options, error) {
	var o options
	faultNames := slices.Sorted(maps.Keys(faults))
	flags := pflag.NewFlagSet("recovery", pflag.ExitOnError)
	flags.StringVar(&o.executable, "executable", "bin/primakv", "`path` of the binary to measure")
	flags.StringVar(&o.serverCPUs, "server-cpus", "0-2", "CPU `list` of the nodes")
	flags.StringVar(&o.memoryLimit, "memory-limit", "1GiB", "memory budget of each node")
	flags.IntVar(&o.nodeCount, "nodes", 12, "number of nodes")
	flags.IntVar(&o.shardCount, "shards", 12, "number of shards")
	flags.IntVar(&o.basePort, "base-port", 0, "port of the first node; 0 selects free ports")
	flags.DurationVar(&o.roundTrip, "round-trip", 3*time.Millisecond, "delay that the proxies add between any two processes")
	flags.Float64Var(&o.rate, "rate", 10_000, "offered txn/s of all generators; 0 runs a closed loop")
	flags.IntVar(&o.generatorCount, "generators", 4, "processes that share the rate")
	flags.IntVar(&o.workerCount, "workers", 4096, "transactions in flight per generator")
	flags.DurationVar(&o.duration, "duration", time.Minute, "duration of the load")
	flags.StringVar(&o.fault, "fault", "crash", fmt.Sprintf("one of %v", faultNames))
	flags.DurationVar(&o.faultOffset, "fault-at", 10*time.Second, "start of the fault")
	flags.DurationVar(&o.faultTime, "fault-duration", 10*time.Second, "duration of the fault")
	flags.IntVar(&o.slowNodeCount, "slow-nodes", 2, "replicas of one shard whose nodes lose CPU time: during the fault steal, and otherwise always")
	flags.DurationVar(&o.slowRunTime, "slow-run", 10*time.Millisecond, "time for which a slow node runs in each cycle")
	flags.DurationVar(&o.slowStopTime, "slow-stop", 50*time.Millisecond, "time for which it is stopped in each cycle")
	flags.DurationVar(&o.maxRecoveryTime, "max-recovery", 30*time.Second, "longest accepted time from the end of the fault")
	flags.DurationVar(&o.rowInterval, "step", 5*time.Second, "time per row of the timeline")
	flags.StringVar(&o.outputDirectory, "output-dir", "", "`directory` that keeps the generators' results and logs")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	o.benchArguments = flags.Args()
	switch {
	case faults[o.fault] == nil:
		return o, fmt.Errorf("--fault is %q, expected one of %v", o.fault, faultNames)
	case o.nodeCount < zoneCount:
		return o, fmt.Errorf("--nodes is %d, expected at least %d", o.nodeCount, zoneCount)
	case o.generatorCount < 1:
		return o, fmt.Errorf("--generators is %d, expected at least 1", o.generatorCount)
	case o.rowInterval < time.Second:
		return o, fmt.Errorf("--step is %v, expected at least 1s", o.rowInterval)
	case min(o.faultOffset, o.faultTime, o.roundTrip, o.slowRunTime, o.slowStopTime) < 0 || o.slowNodeCount < 0:
		return o, errors.New("a duration or --slow-nodes is negative")
	case o.faultOffset+o.faultTime+stableTime > o.duration:
		return o, fmt.Errorf("--duration is %v, expected at least %v after the end of the fault", o.duration, stableTime)
	}
	return o, nil
}
