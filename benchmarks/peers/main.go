// Command peers measures the claim workload on PrimaKV, PostgreSQL and etcd. It starts each store in
// turn on the loopback interface with 3 replicas and fsync, measures and verifies each distribution
// and worker count, stops the store and finally prints a table.
//
// It needs Linux, and taskset, etcd and PostgreSQL's programs in PATH:
//
//	go -C benchmarks/peers run . -server-cpus 0-11 -client-cpus 12-15
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/internal/bench/claim"
)

const (
	// pinnedVariable marks the process that runs on the client CPUs.
	pinnedVariable = "PEERS_CLIENT_IS_PINNED"
	// txnTimeout is long, so that a starved claim shows as latency and not as an unknown outcome.
	txnTimeout = time.Minute
)

// connection is a client of a started store.
type connection struct {
	runClaim func(context.Context, bench.Options) (bench.Result, error)
	close    func()
}

func newPeerConnection(peer claim.Store, closePeer func()) connection {
	return connection{
		runClaim: func(ctx context.Context, options bench.Options) (bench.Result, error) {
			return bench.RunClaimOn(ctx, peer, options)
		},
		close: closePeer,
	}
}

// store is one system under test.
type store struct {
	programs []string // What start needs in PATH.
	start    func(context.Context, *config, *serverGroup) (connection, error)
}

var stores = map[string]store{
	"primakv":    {nil, startPrimaKV},
	"postgresql": {[]string{"initdb", "postgres", "pg_basebackup"}, startPostgres},
	"etcd":       {[]string{"etcd"}, startEtcd},
}

type config struct {
	storeNames             []string
	levels                 []bench.Options
	serverCPUs, clientCPUs string
	dataDirectory          string
	basePort               int
	primakvPath            string
	shardCount             int
	asJSON                 bool
}

func parseFlags() (*config, error) {
	c, level := new(config), bench.Options{Timeout: txnTimeout}
	storeList := flag.String("stores", "primakv,postgresql,etcd", "comma-separated stores")
	modeList := flag.String("modes", "uniform,zipf", "comma-separated tenant distributions")
	workerList := flag.String("workers", "1,32,64,256,1024", "comma-separated worker counts")
	flag.DurationVar(&level.Warmup, "warmup", 2*time.Second, "unmeasured time per mode and worker count")
	flag.DurationVar(&level.Duration, "duration", bench.DefaultDuration, "measured time per mode and worker count")
	flag.IntVar(&level.Tenants, "tenants", bench.DefaultTenants, "number of tenants")
	flag.StringVar(&c.serverCPUs, "server-cpus", "0-11", "CPU list of the servers, as for taskset")
	flag.StringVar(&c.clientCPUs, "client-cpus", "12-15", "CPU list of the client")
	flag.StringVar(&c.dataDirectory, "data-dir", os.TempDir(), "directory, on a real disk, in which each store gets a temporary one")
	flag.IntVar(&c.basePort, "base-port", 8700, fmt.Sprintf("first of %d consecutive free ports, below the ephemeral range", portCount))
	flag.StringVar(&c.primakvPath, "primakv", "", "primakv binary (default: build it from this checkout)")
	flag.IntVar(&c.shardCount, "shards", 16, "number of PrimaKV shards")
	flag.BoolVar(&c.asJSON, "json", false, "print one JSON object per measurement instead of the table")
	if flag.Parse(); flag.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	for mode := range strings.SplitSeq(*modeList, ",") {
		for workers := range strings.SplitSeq(*workerList, ",") {
			level.Distribution = bench.Distribution(mode)
			if level.Workers, _ = strconv.Atoi(workers); level.Workers < 1 {
				return nil, fmt.Errorf("-workers element is %q, expected a positive number", workers)
			}
			if err := level.Validate(); err != nil {
				return nil, err
			}
			c.levels = append(c.levels, level)
		}
	}
	c.storeNames = slices.Compact(strings.Split(*storeList, ","))
	return c, checkStores(c.storeNames)
}

func checkStores(names []string) error {
	for _, name := range names {
		store, isKnown := stores[name]
		if !isKnown {
			return fmt.Errorf("-stores element is %q, expected primakv, postgresql or etcd", name)
		}
		for _, program := range store.programs {
			if _, err := exec.LookPath(program); err != nil {
				return fmt.Errorf("store %s: %w", name, err)
			}
		}
	}
	return nil
}

// pinToCPUs replaces this process with one on cpuList, so that the Go runtime sizes itself for it.
func pinToCPUs(cpuList string) error {
	if os.Getenv(pinnedVariable) != "" {
		return nil
	}
	tasksetPath, lookErr := exec.LookPath("taskset")
	executable, err := os.Executable()
	if err := errors.Join(lookErr, err); err != nil {
		return err
	}
	return syscall.Exec(tasksetPath, append([]string{"taskset", "-c", cpuList, executable}, os.Args[1:]...), append(os.Environ(), pinnedVariable+"=1"))
}

// measureStore returns the measurements of c.levels. After an error it returns those made so far,
// and keeps the servers' logs.
func measureStore(ctx context.Context, c *config, name string) (measurements []measurement, err error) {
	servers, err := newServerGroup(c, name)
	if err != nil {
		return nil, err
	}
	defer func() {
		if servers.stopAll(); err == nil || ctx.Err() != nil {
			err = errors.Join(err, os.RemoveAll(servers.directory))
		} else {
			err = fmt.Errorf("%s: %w (logs and data are in %s)", name, err, servers.directory)
		}
	}()
	log.Printf("%s: starting in %s", name, servers.directory)
	client, err := stores[name].start(ctx, c, servers)
	if err != nil {
		return nil, err
	}
	defer client.close()
	for _, level := range c.levels {
		log.Printf("%s: %s with %d workers", name, level.Distribution, level.Workers)
		level.PIDFile, level.Progress = filepath.Join(servers.directory, pidFileName), os.Stderr
		result, err := client.runClaim(ctx, level)
		if err != nil {
			return measurements, err
		}
		result.Series, result.Histograms = nil, nil
		measurements = append(measurements, measurement{name, level.Distribution, level.Workers, result})
		if err := result.Err(); err != nil {
			return measurements, fmt.Errorf("%w: %s", err, strings.Join(result.ViolationDetails, "; "))
		}
	}
	return measurements, nil
}

func runComparison() error {
	c, err := parseFlags()
	if err != nil {
		return err
	}
	if err := pinToCPUs(c.clientCPUs); err != nil {
		return fmt.Errorf("pin the client to CPUs %s: %w", c.clientCPUs, err)
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	var measurements []measurement
	for _, name := range c.storeNames {
		storeMeasurements, storeErr := measureStore(ctx, c, name)
		measurements, err = append(measurements, storeMeasurements...), errors.Join(err, storeErr)
		if ctx.Err() != nil {
			break
		}
	}
	if c.asJSON {
		return errors.Join(err, writeJSONLines(os.Stdout, measurements))
	}
	return errors.Join(err, writeTable(os.Stdout, c, measurements))
}

func main() {
	bench.RaiseHeapTarget(1)
	if err := runComparison(); err != nil {
		log.Fatal(err)
	}
}
