package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/internal/bench/claim"
)

// txnTimeout is long, so that a starved claim shows as latency and not as an unknown outcome.
const txnTimeout = time.Minute

// claimRunner runs the claim workload on a started store.
type claimRunner func(context.Context, bench.Options) (bench.Result, error)

func newPeerRunner(peer claim.Store) claimRunner {
	return func(ctx context.Context, options bench.Options) (bench.Result, error) {
		return bench.RunClaimOn(ctx, peer, options)
	}
}

var claimStores = map[string]func(context.Context, *config, *serverGroup) (claimRunner, error){
	"primakv":    startPrimaKVClaims,
	"postgresql": startPostgresClaims,
	"etcd":       startEtcd,
}

// claimComparison measures each distribution and worker count of the claim workload.
type claimComparison struct {
	*config
	levels []bench.Options
	asJSON bool
}

func (c *claimComparison) parseFlags(arguments []string) error {
	flags, level := flag.NewFlagSet(`peers (see also "peers jobs -h")`, flag.ExitOnError), bench.Options{Timeout: txnTimeout}
	modeList := flags.String("modes", "uniform,zipf", "comma-separated tenant distributions")
	workerList := flags.String("workers", "1,32,64,256,1024", "comma-separated worker counts")
	flags.DurationVar(&level.Warmup, "warmup", 2*time.Second, "unmeasured time per mode and worker count")
	flags.DurationVar(&level.Duration, "duration", bench.DefaultDuration, "measured time per mode and worker count")
	flags.IntVar(&level.Tenants, "tenants", bench.DefaultTenants, "number of tenants")
	flags.BoolVar(&c.asJSON, "json", false, "print one JSON object per measurement instead of the table")
	if err := c.parseWithCommonFlags(flags, arguments, "primakv,postgresql,etcd"); err != nil {
		return err
	}
	for mode := range strings.SplitSeq(*modeList, ",") {
		for workers := range strings.SplitSeq(*workerList, ",") {
			level.Distribution = bench.Distribution(mode)
			if level.Workers, _ = strconv.Atoi(workers); level.Workers < 1 {
				return fmt.Errorf("-workers element is %q, expected a positive number", workers)
			}
			if err := level.Validate(); err != nil {
				return err
			}
			c.levels = append(c.levels, level)
		}
	}
	return checkNames("-stores", c.storeNames, claimStores)
}

// measureStore returns the measurements of c.levels. After an error it returns those made so far.
func (c *claimComparison) measureStore(ctx context.Context, name string) (measurements []measurement, err error) {
	err = runWithServers(ctx, c.config, name, func(servers *serverGroup) error {
		runClaim, err := claimStores[name](ctx, c.config, servers)
		if err != nil {
			return err
		}
		for _, level := range c.levels {
			log.Printf("%s: %s with %d workers", name, level.Distribution, level.Workers)
			level.PIDFile, level.Progress = servers.getPath(pidFileName), os.Stderr
			result, err := runClaim(ctx, level)
			if err != nil {
				return err
			}
			result.Series, result.Histograms = nil, nil
			measurements = append(measurements, measurement{name, level.Distribution, level.Workers, result})
			if err := result.Err(); err != nil {
				return fmt.Errorf("%w: %s", err, strings.Join(result.ViolationDetails, "; "))
			}
		}
		return nil
	})
	return measurements, err
}

func (c *claimComparison) measureStores(ctx context.Context) (err error) {
	var measurements []measurement
	for _, name := range c.storeNames {
		storeMeasurements, storeErr := c.measureStore(ctx, name)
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
