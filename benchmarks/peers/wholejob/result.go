package wholejob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/primakv/primakv/internal/bench"
)

// Result describes the measured interval. Latency lasts from the enqueue of a job to its start.
type Result struct {
	JobsPerSecond        float64 `json:"jobs_per_s"`
	JobsPerSecondPerCore float64 `json:"jobs_per_s_per_core"` // Per busy core of the servers and the client.
	P50Milliseconds      float64 `json:"p50_ms"`
	P99Milliseconds      float64 `json:"p99_ms"`
	ServerCores          float64 `json:"server_cores"`
	ClientCores          float64 `json:"client_cores"`
	StolenCores          float64 `json:"stolen_cores"`  // What the hypervisor withheld from Options.CPUs.
	VerifiedJobCount     int     `json:"verified_jobs"` // Of the whole run.
}

// sample holds cumulative counters.
type sample struct {
	takenAt        time.Time
	completedCount int
	cpuUsage       bench.CPUUsage
	stolenSeconds  float64
}

func (r *run) takeSampleAt(ctx context.Context, sampleTime time.Time) (s sample, err error) {
	if err := sleepUntil(ctx, sampleTime); err != nil {
		return s, err
	}
	s.takenAt = time.Now()
	_, s.completedCount = r.ledger.getCounts()
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return s, err
	}
	machine, statErr := proc.Stat()
	for _, cpu := range r.CPUs {
		s.stolenSeconds += machine.CPU[int64(cpu)].Steal
	}
	s.cpuUsage, err = bench.ReadCPUUsage(r.PIDFile)
	return s, errors.Join(statErr, err)
}

func (l *Ledger) computeResult(first, last sample) (Result, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	seconds := last.takenAt.Sub(first.takenAt).Seconds()
	if len(l.latencies) == 0 {
		return Result{}, fmt.Errorf("no job was submitted in the measured %.1f s", seconds)
	}
	slices.Sort(l.latencies)
	getMilliseconds := func(percentile int) float64 {
		return float64(l.latencies[len(l.latencies)*percentile/100]) / float64(time.Millisecond)
	}
	result := Result{
		JobsPerSecond:    float64(last.completedCount-first.completedCount) / seconds,
		P50Milliseconds:  getMilliseconds(50),
		P99Milliseconds:  getMilliseconds(99),
		StolenCores:      (last.stolenSeconds - first.stolenSeconds) / seconds,
		VerifiedJobCount: l.completedCount,
	}
	result.ClientCores, result.ServerCores = last.cpuUsage.ComputeCoresSince(first.cpuUsage)
	if cores := result.ClientCores + result.ServerCores; cores > 0 {
		result.JobsPerSecondPerCore = result.JobsPerSecond / cores
	}
	return result, nil
}
