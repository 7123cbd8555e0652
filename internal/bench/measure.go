package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/primakv/primakv"
)

// intervalsPerProgressLine sets the period of the progress lines.
const intervalsPerProgressLine = 4

// measurement follows a driver from the start of the warm-up until its workers have returned.
type measurement struct {
	options  *Options
	driver   *driver
	recorder *recorder
	sampler  clientSampler
	report   func(Interval)
	result   Result

	intervalStart time.Time
	startCPU      CPUUsage
}

// measure runs step from start until the end of Options.Duration or of the work. It passes some of
// the intervals to report. client is the one whose statistics the intervals have, or nil.
func measure(ctx context.Context, client *primakv.Client, options *Options, workload string, start time.Time, step stepFunc, report func(Interval)) (Result, error) {
	if _, err := ReadCPUUsage(options.PIDFile); err != nil {
		return Result{}, err
	}
	sampler := clientSampler{client: client}
	sampler.takeSample() // It discards the statistics of the preparation.
	sleepUntil(ctx, start)
	// Rebase start on the monotonic clock, so that a clock step distorts no latency.
	now := time.Now()
	start = now.Add(start.Sub(now))
	measuredStart := start.Add(options.Warmup)
	d := &driver{options: options, step: step, recorder: newRecorder(measuredStart, measuredStart.Add(options.Duration))}
	d.recorder.onLatency = options.OnLatency
	m := &measurement{options: options, driver: d, recorder: d.recorder, sampler: sampler, report: report, intervalStart: start.Truncate(intervalDuration)}
	m.result = Result{
		Version: resultVersion, Workload: workload, RunID: options.RunID, StartUnix: convertToUnixSeconds(measuredStart),
		Generators: []int{options.GeneratorIndex}, GeneratorCount: options.GeneratorCount,
	}
	done := make(chan error, 1)
	go func() {
		if options.Rate > 0 {
			done <- d.runOpenLoop(ctx, start)
		} else {
			done <- d.runClosedLoop(ctx)
		}
	}()
	err := m.followDriver(done)
	for _, extraClient := range options.ExtraClients {
		reruns, _ := (&clientSampler{client: extraClient}).takeSample()
		m.result.Reruns = addCounts(m.result.Reruns, reruns)
	}
	return m.result, err
}

func (m *measurement) followDriver(done <-chan error) error {
	startTimer, endTimer := time.After(time.Until(m.recorder.start)), time.After(time.Until(m.recorder.end))
	for {
		select {
		case <-startTimer:
			m.startCPU = m.sampleCPU()
			if m.options.OnStart != nil {
				m.options.OnStart()
			}
		case <-endTimer:
			m.endMeasuredTime(m.options.Duration)
		case <-time.After(time.Until(m.intervalStart.Add(intervalDuration))):
			if interval := m.closeInterval(); len(m.result.Series)%intervalsPerProgressLine == 0 {
				m.report(interval)
			}
		case err := <-done:
			if m.result.DurationSeconds == 0 {
				m.endMeasuredTime(min(m.options.Duration, time.Since(m.recorder.start)))
			}
			m.closeInterval()
			m.recorder.fillResult(&m.result)
			return err
		}
	}
}

func (m *measurement) closeInterval() Interval {
	interval := m.recorder.closeInterval(m.intervalStart)
	interval.BusyWorkers = m.driver.busyWorkerCount.Load()
	interval.Reruns, interval.Shards = m.sampler.takeSample()
	m.result.Series = append(m.result.Series, interval)
	m.intervalStart = m.intervalStart.Add(intervalDuration)
	return interval
}

func (m *measurement) endMeasuredTime(duration time.Duration) {
	m.result.DurationSeconds = duration.Seconds()
	if endCPU := m.sampleCPU(); !m.startCPU.sampledAt.IsZero() && !endCPU.sampledAt.IsZero() {
		m.result.ClientCores, m.result.ServerCores = endCPU.ComputeCoresSince(m.startCPU)
	}
}

// sampleCPU returns zero after an error, which is not worth the loss of a run.
func (m *measurement) sampleCPU() CPUUsage {
	usage, err := ReadCPUUsage(m.options.PIDFile)
	if err != nil {
		m.options.logProgress("CPU usage is not reported: %v", err)
	}
	return usage
}

// newIntervalLogger returns a report function for measure that writes progress lines.
func newIntervalLogger(options *Options, start time.Time) func(Interval) {
	return func(interval Interval) {
		mainFailure := ""
		if len(interval.Failures) > 0 {
			mainFailure = fmt.Sprintf(" (%d %v)", interval.Failures[0].Count, interval.Failures[0].FailureKind)
		}
		options.logProgress("%5.0f s %8.0f txn/s   p50 %7.2f ms   p99 %7.2f ms   %5d busy   %d failed%s", time.Since(start).Seconds(),
			interval.TxnPerSecond, interval.P50Milliseconds, interval.P99Milliseconds, interval.BusyWorkers, interval.Failed, mainFailure)
	}
}
