package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
)

// resultVersion is the version of the JSON form of Result.
const resultVersion = 1

// maxPrintedFailureCount bounds the kinds of failures in the text form.
const maxPrintedFailureCount = 10

// Result is the measurement of a run. Counts and latencies cover the measured time, except
// Failed, Failures and Reruns, which include the warm-up.
type Result struct {
	// Series covers the warm-up too. It is first so that the summary ends the long JSON line.
	Series     []Interval  `json:"series"`
	Histograms *Histograms `json:"histograms,omitempty"`

	Version        int    `json:"version"`
	Workload       string `json:"workload"`
	RunID          string `json:"run_id"`
	Generators     []int  `json:"generators"` // The indexes of the generators that this result covers.
	GeneratorCount int    `json:"generator_count"`

	StartUnix       float64 `json:"start_unix"`
	DurationSeconds float64 `json:"duration_s"`
	// Mix counts the transactions by operation, also those that wrote nothing or were abandoned.
	Mix          map[string]int64 `json:"mix"`
	Acknowledged int64            `json:"acknowledged"` // Write transactions only.
	Attempts     int64            `json:"attempts"`     // The attempts of the acknowledged transactions.
	KeysWritten  int64            `json:"keys_written,omitempty"`

	TxnPerSecond           float64 `json:"txn_per_s"`
	KeysPerSecond          float64 `json:"keys_per_s,omitempty"`
	JobsPerSecond          float64 `json:"jobs_per_s,omitempty"` // Whole life cycles, in RunBatch.
	CompletedJobsPerSecond float64 `json:"completed_jobs_per_s"` // The goodput of RunJobQueue.
	AttemptsPerTxn         float64 `json:"attempts_per_txn"`
	P50Milliseconds        float64 `json:"p50_ms"`
	P99Milliseconds        float64 `json:"p99_ms"`
	P999Milliseconds       float64 `json:"p999_ms"`
	MaxMilliseconds        float64 `json:"max_ms"`
	BusiestTenantP99       float64 `json:"busiest_tenant_p99_ms"`
	OtherTenantsP99        float64 `json:"other_tenants_p99_ms"`

	ClientCores     float64 `json:"client_cores"`
	ServerCores     float64 `json:"server_cores"`  // 0 without Options.PIDFile.
	ClientCPUPerTxn float64 `json:"client_cpu_us"` // Microseconds.
	ServerCPUPerTxn float64 `json:"server_cpu_us"`

	Failures []FailureCount   `json:"failures,omitempty"`
	Reruns   map[string]int64 `json:"reruns,omitempty"` // The repeated attempts of all clients, by coordinator.Cause.

	Failed           int64    `json:"failed"`
	Violations       int      `json:"violations"`
	ViolationDetails []string `json:"violation_details,omitempty"`
	LocksLeft        int      `json:"locks_left"`
}

// Interval holds the transactions that ended in one intervalDuration.
type Interval struct {
	StartUnix       float64 `json:"unix"`
	TxnPerSecond    float64 `json:"txn_per_s"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	Failed          int64   `json:"failed"`
	Histogram       string  `json:"histogram,omitempty"`

	Failures    []FailureCount `json:"failures,omitempty"`
	BusyWorkers int64          `json:"busy_workers"` // Those in a transaction at the end of the interval.
	// Reruns and Shards omit Options.ExtraClients, whose samples would add to a light client's load.
	Reruns map[string]int64 `json:"reruns,omitempty"`
	Shards []ShardState     `json:"shards,omitempty"` // See selectShardStates.
}

// Histograms holds the latencies in microseconds, in the compressed HdrHistogram encoding.
type Histograms struct {
	BusiestTenant string `json:"busiest_tenant"`
	OtherTenants  string `json:"other_tenants"`
}

// WithoutHistograms returns r without the fields that only Merge needs.
func (r Result) WithoutHistograms() Result {
	r.Histograms, r.Series = nil, slices.Clone(r.Series)
	for index := range r.Series {
		r.Series[index].Histogram = ""
	}
	return r
}

// Err returns an error if verification found a violation or a remaining lock.
func (r Result) Err() error {
	if r.Violations > 0 || r.LocksLeft > 0 {
		return fmt.Errorf("verification failed: %d violations and %d locks left", r.Violations, r.LocksLeft)
	}
	return nil
}

// WriteText writes r as a table for people.
func (r Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "throughput\t%.0f txn/s (%d in %.1f s, %.2f attempts each)\n", r.TxnPerSecond, r.Acknowledged, r.DurationSeconds, r.AttemptsPerTxn)
	fmt.Fprintf(table, "latency\tp50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms\n", r.P50Milliseconds, r.P99Milliseconds, r.P999Milliseconds, r.MaxMilliseconds)
	switch {
	case r.KeysWritten > 0:
		fmt.Fprintf(table, "keys\t%d at %.0f keys/s\n", r.KeysWritten, r.KeysPerSecond)
	case r.JobsPerSecond > 0:
		fmt.Fprintf(table, "jobs\t%.0f jobs/s\n", r.JobsPerSecond)
	default:
		fmt.Fprintf(table, "p99 by tenant\tbusiest %.2f ms, others %.2f ms\n", r.BusiestTenantP99, r.OtherTenantsP99)
	}
	if r.Workload == "jobqueue" {
		fmt.Fprintf(table, "completed jobs\t%.0f jobs/s\n", r.CompletedJobsPerSecond)
	}
	fmt.Fprintf(table, "client CPU\t%.0f µs/txn, %.2f cores\n", r.ClientCPUPerTxn, r.ClientCores)
	if r.ServerCores > 0 {
		fmt.Fprintf(table, "server CPU\t%.0f µs/txn, %.2f cores\n", r.ServerCPUPerTxn, r.ServerCores)
	}
	writeCounts(table, "mix", r.Mix)
	writeCounts(table, "reruns", r.Reruns)
	fmt.Fprintf(table, "failed\t%d\n", r.Failed)
	for _, failure := range r.Failures[:min(len(r.Failures), maxPrintedFailureCount)] {
		fmt.Fprintf(table, "\t%d %v\n", failure.Count, failure.FailureKind)
	}
	fmt.Fprintf(table, "violations\t%d\n", r.Violations)
	for _, detail := range r.ViolationDetails {
		fmt.Fprintf(table, "\t%s\n", detail)
	}
	fmt.Fprintf(table, "locks left\t%d\n", r.LocksLeft)
	return table.Flush()
}

func writeCounts(table io.Writer, label string, counts map[string]int64) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%s %d\n", label, name, counts[name])
		label = ""
	}
}

// summarize computes the derived fields from the counts, the cores and latencies.
func (r *Result) summarize(latencies latencyHistograms) {
	overall := newHistogram()
	overall.Merge(latencies.busiestTenant)
	overall.Merge(latencies.otherTenants)
	r.Histograms = &Histograms{encodeHistogram(latencies.busiestTenant), encodeHistogram(latencies.otherTenants)}
	r.P50Milliseconds, r.P99Milliseconds = getMilliseconds(overall, 50), getMilliseconds(overall, 99)
	r.P999Milliseconds, r.MaxMilliseconds = getMilliseconds(overall, 99.9), getMilliseconds(overall, 100)
	r.BusiestTenantP99, r.OtherTenantsP99 = getMilliseconds(latencies.busiestTenant, 99), getMilliseconds(latencies.otherTenants, 99)
	r.TxnPerSecond = divide(float64(r.Acknowledged), r.DurationSeconds)
	r.CompletedJobsPerSecond = cmp.Or(r.JobsPerSecond, divide(float64(r.Mix[operationNames[operationComplete]]), r.DurationSeconds))
	r.KeysPerSecond = divide(float64(r.KeysWritten), r.DurationSeconds)
	r.AttemptsPerTxn = divide(float64(r.Attempts), float64(r.Acknowledged))
	r.ClientCPUPerTxn = divide(r.ClientCores*1e6, r.TxnPerSecond)
	r.ServerCPUPerTxn = divide(r.ServerCores*1e6, r.TxnPerSecond)
}

func (r *Result) addViolations(details ...string) {
	for _, detail := range details {
		if !slices.Contains(r.ViolationDetails, detail) {
			r.ViolationDetails = append(r.ViolationDetails, detail)
		}
	}
	r.Violations = len(r.ViolationDetails)
}

// divide returns the quotient to 3 decimal places, or 0 if divisor is 0.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1e3) / 1e3
}
