package chaos

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// maxMessageCount bounds the violations that a Result describes. faults.log has all of them.
	maxMessageCount  = 5
	timelineInterval = 500 * time.Millisecond
)

// Result summarizes one run. The rate and the latencies cover all its workloads, faults included.
type Result struct {
	Scenario         string             `json:"scenario"`
	Seed             uint64             `json:"seed"`
	ElapsedSeconds   float64            `json:"elapsed_s"`
	TxnPerSecond     float64            `json:"txn_per_s"`
	P50Milliseconds  float64            `json:"p50_ms"`
	P99Milliseconds  float64            `json:"p99_ms"`
	P999Milliseconds float64            `json:"p999_ms"`
	Failed           int                `json:"failed"`
	Violations       int                `json:"violations"`
	LocksLeft        int                `json:"locks_left"`
	Figures          map[string]float64 `json:"figures,omitempty"`
	Messages         []string           `json:"messages,omitempty"`
	Directory        string             `json:"directory,omitempty"` // Set if the files were kept.
}

// String returns a description of several lines.
func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s seed %d: %d violations, %d locks left; %.0f txn/s, p50 %.1f ms, p99 %.1f ms, %d failed; %.1f s",
		r.Scenario, r.Seed, r.Violations, r.LocksLeft, r.TxnPerSecond, r.P50Milliseconds, r.P99Milliseconds, r.Failed, r.ElapsedSeconds)
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(&text, "\n  %-40s %v", name, r.Figures[name])
	}
	for _, message := range r.Messages {
		fmt.Fprintf(&text, "\n  violation: %s", message)
	}
	if r.Directory != "" {
		fmt.Fprintf(&text, "\n  logs and history: %s", r.Directory)
	}
	return text.String()
}

// MergeResults sums the counts of results, and takes the worst of their rates and latencies.
func MergeResults(scenario string, results []Result) Result {
	merged := Result{Scenario: scenario, Seed: results[0].Seed, TxnPerSecond: math.Inf(1), Figures: map[string]float64{"runs": float64(len(results))}}
	for _, result := range results {
		merged.ElapsedSeconds = max(merged.ElapsedSeconds, result.ElapsedSeconds)
		merged.TxnPerSecond = min(merged.TxnPerSecond, result.TxnPerSecond)
		merged.P50Milliseconds = max(merged.P50Milliseconds, result.P50Milliseconds)
		merged.P99Milliseconds = max(merged.P99Milliseconds, result.P99Milliseconds)
		merged.P999Milliseconds = max(merged.P999Milliseconds, result.P999Milliseconds)
		merged.Failed += result.Failed
		merged.Violations += result.Violations
		merged.LocksLeft += result.LocksLeft
	}
	return merged
}

// collectSamples requires that the workloads have stopped.
func (r *run) collectSamples() (all samples, start, end time.Duration) {
	start = readClock()
	for _, w := range r.workloads {
		all, start, end = append(all, w.samples...), min(start, w.startedAt), max(end, w.stoppedAt)
	}
	return all, start, end
}

// logTimeline writes one line per timelineInterval, for comparison with the times of the faults.
func (r *run) logTimeline() {
	all, start, end := r.collectSamples()
	for ; start < end; start += timelineInterval {
		scheduled := all.selectScheduled(start, start+timelineInterval)
		r.logger.Printf("from %s: %6.0f txn/s acknowledged; of %d scheduled, %d failed, p50 %.1f ms, p99 %.1f ms",
			time.Now().Add(start-readClock()).Format("15:04:05.000"), all.computeGoodput(start, start+timelineInterval),
			len(scheduled), scheduled.countFailed(), scheduled.computePercentile(50), scheduled.computePercentile(99))
	}
}

func (r *run) summarize() Result {
	all, start, end := r.collectSamples()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := Result{
		Scenario: r.Scenario, Seed: r.Seed,
		ElapsedSeconds:   roundFigure((readClock() - r.startedAt).Seconds()),
		TxnPerSecond:     roundFigure(all.computeGoodput(start, end)),
		P50Milliseconds:  roundFigure(all.computePercentile(50)),
		P99Milliseconds:  roundFigure(all.computePercentile(99)),
		P999Milliseconds: roundFigure(all.computePercentile(99.9)),
		Failed:           all.countFailed(),
		Violations:       len(r.violations),
		LocksLeft:        r.locksLeft,
		Figures:          map[string]float64{},
		Messages:         r.violations[:min(len(r.violations), maxMessageCount)],
	}
	for name, value := range r.figures {
		result.Figures[name] = roundFigure(value)
	}
	return result
}

func roundFigure(value float64) float64 { return math.Round(value*100) / 100 }

// saveHistory writes one transaction or report per line, so that a search finds a start timestamp.
func (r *run) saveHistory() error {
	return errors.Join(
		writeJSONLines(filepath.Join(r.directory, "txns.jsonl"), r.history.Txns),
		writeJSONLines(filepath.Join(r.directory, "reports.jsonl"), r.history.Reports))
}

func writeJSONLines[Value any](path string, values []Value) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for index := 0; index < len(values) && err == nil; index++ {
		err = encoder.Encode(values[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
