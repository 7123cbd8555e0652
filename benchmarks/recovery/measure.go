package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/test/partition"
)

const (
	// startDelay lets the generators enqueue their backlog.
	startDelay   = 8 * time.Second
	startTimeout = 2 * time.Minute
)

// measurement holds what one run has observed.
type measurement struct {
	result               bench.Result // Of all generators.
	start                time.Time
	faultStart, faultEnd time.Time
	serverCoresPerSecond []float64 // From start on.
}

func measureRecovery(ctx context.Context, o options) (*measurement, error) {
	directory, err := os.MkdirTemp("", "primakv-recovery-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	o.outputDirectory = cmp.Or(o.outputDirectory, directory)
	if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return nil, err
	}
	network := partition.NewNetwork()
	network.Delay = o.roundTrip / 2
	defer network.Close()
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c, err := startCluster(startCtx, o, directory, network)
	if err != nil {
		return nil, err
	}
	defer func() {
		c.KillAll()
		_ = c.Stop() // Its data is about to be removed.
	}()
	slowNodes, err := c.findSlowNodes(startCtx)
	if err != nil {
		return nil, err
	}
	return c.runLoad(ctx, slowNodes)
}

func (c *cluster) runLoad(ctx context.Context, slowNodes []int) (*measurement, error) {
	m := &measurement{start: time.Now().Add(startDelay).Truncate(time.Second)}
	results := make([]bench.Result, c.generatorCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = c.runGenerator(ctx, index, m.start)
			return err
		})
	}
	group.Go(func() error {
		if err := sleep(ctx, time.Until(m.start)); err != nil {
			return err
		}
		loadCtx, cancel := context.WithTimeout(ctx, c.duration)
		defer cancel()
		var background sync.WaitGroup
		background.Go(func() { m.serverCoresPerSecond = c.sampleServerCores(loadCtx) })
		if c.fault != stealFault {
			background.Go(func() { c.throttleNodes(loadCtx, slowNodes) })
		}
		err := sleep(ctx, c.faultOffset)
		if err == nil {
			m.faultStart = time.Now()
			err = faults[c.fault](ctx, c, slowNodes)
			m.faultEnd = time.Now()
		}
		if err != nil {
			cancel()
		}
		background.Wait()
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var err error
	m.result, err = bench.Merge(results)
	if delay := m.result.StartUnix - float64(m.start.Unix()); err == nil && delay > 1 {
		return nil, fmt.Errorf("the load began %.1f s late, because the backlog took over %v", delay, startDelay)
	}
	return m, err
}

// runGenerator uses the measured binary, so that the client is of the same version as the nodes.
func (c *cluster) runGenerator(ctx context.Context, index int, start time.Time) (result bench.Result, err error) {
	path := filepath.Join(c.outputDirectory, "generator-"+strconv.Itoa(index))
	command := exec.CommandContext(ctx, c.executable, slices.Concat([]string{
		"bench", "jobqueue", "--endpoints", strings.Join(c.Endpoints()[:zoneCount], ","), "--output", path + ".json",
		"--start-at", fmt.Sprint(start.Unix()), "--warmup", "0s", "--duration", c.duration.String(), "--retention", "10s",
		"--generator-count", strconv.Itoa(c.generatorCount), "--generator-index", strconv.Itoa(index),
		"--rate", fmt.Sprint(c.rate), "--workers", strconv.Itoa(c.workerCount),
	}, c.benchArguments)...)
	if err := os.RemoveAll(path + ".json"); err != nil {
		return result, err
	}
	output, exitErr := command.CombinedOutput() // After a failed verification, the result has the details.
	if err := os.WriteFile(path+".log", output, 0o644); err != nil {
		return result, err
	}
	encoded, err := os.ReadFile(path + ".json")
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		const maxQuotedSize = 500
		return result, fmt.Errorf("generator %d has no result: %w\n%s", index, errors.Join(exitErr, err), output[max(len(output)-maxQuotedSize, 0):])
	}
	return result, nil
}

// sampleServerCores returns the busy cores of all nodes in each second, until ctx ends.
func (c *cluster) sampleServerCores(ctx context.Context) (coresPerSecond []float64) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	previous, previousErr := bench.ReadCPUUsage(c.pidFile)
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return coresPerSecond
		}
		usage, err := bench.ReadCPUUsage(c.pidFile) // It fails while all nodes are down.
		cores := 0.0
		if err == nil && previousErr == nil {
			_, cores = usage.ComputeCoresSince(previous)
		}
		coresPerSecond, previous, previousErr = append(coresPerSecond, cores), usage, err
	}
}
