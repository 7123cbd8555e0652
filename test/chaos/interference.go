package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/bench"
	"github.com/primakv/primakv/internal/clusterstatus"
)

// An interference scenario runs the jobqueue benchmark in an open loop, first alone and then beside a
// fault or another tenant's workload, and compares the latencies of the two phases.

const (
	// adaptationTime is how long the cluster may take to adapt to an interference.
	adaptationTime = 3 * time.Second
	// maxBaselineDuration bounds the measured phase before the interference.
	maxBaselineDuration = 5 * time.Second
)

// interference is a fault, or a workload that competes with the job queue.
type interference struct {
	name            string
	usesProxies     bool
	variant         buildVariant
	serverArguments []string
	// prepare, unless it is nil, runs before the job queue starts.
	prepare func(r *run) error
	// leavesBackgroundWork means that the nodes are still busy when prepare returns. The baseline is then
	// a separate run of the job queue, before prepare.
	leavesBackgroundWork bool
	// warmup is the time that apply needs before its fault. It extends the interference, except in a quick run.
	warmup time.Duration
	// apply interferes until ctx ends, and returns once it has undone its fault or finished its work.
	// An error is a violation.
	apply func(ctx context.Context, r *run) error
}

var interferences = slices.Concat(
	slowNodeInterferences,
	connectionInterferences,
	coldNeighbourInterferences,
	largeNeighbourInterferences,
	pollingInterferences,
)

// ListInterferenceScenarios returns the names of the scenarios that measure the job queue.
func ListInterferenceScenarios() (names []string) {
	for _, each := range interferences {
		names = append(names, each.name)
	}
	return names
}

func buildInterferenceScenarios() (built []scenario) {
	for _, each := range interferences {
		built = append(built, scenario{
			name: each.name, nodeCount: 6, shardCount: 24, rate: 10_000, duration: 10 * time.Second, usesNodes: true,
			usesProxies: each.usesProxies, variant: each.variant, serverArguments: each.serverArguments, execute: each.execute,
		})
	}
	return built
}

func (i interference) execute(r *run) error {
	baselineDuration := min(r.Duration/2, maxBaselineDuration)
	var baseline *workload
	if i.leavesBackgroundWork {
		var err error
		if baseline, err = r.startJobQueue(baselineDuration/2, baselineDuration); err != nil {
			return err
		}
		baseline.stop()
	}
	if i.prepare != nil {
		if err := i.prepare(r); err != nil {
			return fmt.Errorf("prepare %s: %w", i.name, err)
		}
	}
	duration := r.Duration
	if !r.IsQuick {
		duration += i.warmup
	}
	queue, err := r.startJobQueue(baselineDuration/2, baselineDuration+duration)
	if err != nil {
		return err
	}
	initialTerms, initialErr := r.sumTerms()
	_ = sleep(r.ctx, baselineDuration) // Run reports an interruption.
	r.logger.Printf("start %s", i.name)
	start := readClock()
	ctx, cancel := context.WithTimeout(r.ctx, duration)
	defer cancel()
	err = i.apply(ctx, r)
	r.logger.Printf("end %s", i.name)
	queue.stop()
	finalTerms, finalErr := r.sumTerms()
	r.addFigure("elections", finalTerms-initialTerms)
	return errors.Join(err, initialErr, finalErr, r.reportInterference(cmp.Or(baseline, queue), queue, start))
}

// sumTerms adds the terms of all groups, as of the nodes' latest reports.
func (r *run) sumTerms() (sum float64, err error) {
	status, err := r.getStatus()
	if err != nil {
		return 0, err
	}
	for _, group := range clusterstatus.ListGroups(status) {
		sum += float64(group.Term)
	}
	return sum, nil
}

// startJobQueue returns once the warm-up has ended. The workload ends by itself after duration, and
// then verifies the queue.
func (r *run) startJobQueue(warmup, duration time.Duration) (*workload, error) {
	queue, started := &workload{}, make(chan error, 2)
	options := bench.Options{
		Rate: float64(r.Rate), Warmup: warmup, Duration: duration, Seed: r.Seed, Backlog: r.Rate, Abandon: 0.01,
		Progress: r.logger.Writer(), OnStart: func() { started <- nil },
		OnLatency: func(latency time.Duration, isFailed bool) {
			queue.addSample(sample{scheduled: readClock() - latency, latency: latency, isFailed: isFailed})
		},
	}
	queue.goroutines.Go(func() {
		result, err := bench.RunJobQueue(r.ctx, r.session.client, options)
		if err = errors.Join(err, result.Err()); err != nil {
			r.addViolation(fmt.Errorf("job queue: %w %q", err, result.ViolationDetails))
		}
		started <- errors.New("the job queue ended during its warm-up")
	})
	r.workloads = append(r.workloads, queue)
	err := <-started
	queue.isStopped.Store(true)
	queue.startedAt = readClock()
	queue.stoppedAt = queue.startedAt + duration
	return queue, err
}

// reportInterference adds the figures of an interference that began at start, and requires progress.
// The latencies before start are those of baseline, which may be queue.
func (r *run) reportInterference(baseline, queue *workload, start time.Duration) error {
	adaptedAt := start + min(adaptationTime, r.Duration/2)
	before, after := baseline.samples.selectScheduled(baseline.startedAt, start), queue.samples.selectScheduled(adaptedAt, queue.stoppedAt)
	// The interference also delays the transactions that are in flight at its start.
	before = slices.DeleteFunc(before, func(s sample) bool { return s.scheduled+s.latency > start })
	r.addFigure("before_p50_ms", before.computePercentile(50))
	r.addFigure("before_p99_ms", before.computePercentile(99))
	r.addFigure("adapting_p99_ms", queue.samples.selectScheduled(start, adaptedAt).computePercentile(99))
	r.addFigure("after_p50_ms", after.computePercentile(50))
	r.addFigure("after_p99_ms", after.computePercentile(99))
	disturbed := &workload{samples: queue.samples, startedAt: start, stoppedAt: queue.stoppedAt}
	r.addFigure("p99_recovery_ms", convertToMilliseconds(measureRecovery(disturbed, 2*before.computePercentile(99))))
	if len(after) > 0 && after.countFailed() == len(after) {
		return fmt.Errorf("all %d transactions of the job queue failed during the interference", len(after))
	}
	return nil
}

// selectVictim returns the oracle's leader if TargetsOracle is set, and otherwise the other node that
// leads the most shards.
func (r *run) selectVictim() (int, error) {
	status, err := r.getStatus()
	if err != nil {
		return 0, err
	}
	victim, leaderCount := -1, uint32(0)
	for _, node := range status.Nodes {
		if (node.Id == status.Metadata.LeaderNodeId) == r.TargetsOracle && node.LeaderCount >= leaderCount {
			victim, leaderCount = slices.Index(r.Endpoints, node.Address), node.LeaderCount
		}
	}
	if victim < 0 {
		return 0, errors.New("select a victim: the metadata group has no leader")
	}
	r.logger.Printf("the victim is node %d, which leads %d shards", victim+1, leaderCount)
	return victim, nil
}
