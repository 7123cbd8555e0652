// Package bench generates the benchmark workloads, measures them and verifies what they stored.
//
// A run returns an error only if it could not finish. Failed transactions and violations are part
// of its Result. Several generators can share one run: they coordinate through the cluster under
// test, and Merge combines their results.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench/gatewayclient"
)

// Distribution is the distribution of transactions over tenants.
type Distribution string

// The supported distributions.
const (
	Uniform Distribution = "uniform"
	Zipf    Distribution = "zipf"
)

// Defaults of the Options fields.
const (
	DefaultDuration       = 10 * time.Second
	DefaultTimeout        = 10 * time.Second
	DefaultWorkers        = 256
	DefaultLoadWorkers    = 32
	DefaultMaxInFlight    = 8192
	DefaultTenants        = 30_000
	DefaultPartitions     = 16
	DefaultJobDuration    = time.Second
	DefaultLeaseDuration  = 5 * time.Second
	DefaultEndedRetention = time.Minute
)

// Options configures a run. A zero field selects its Default constant, if it has one.
type Options struct {
	Duration time.Duration // The measured time.
	Warmup   time.Duration // The unmeasured time before it.
	Timeout  time.Duration // The time after which a transaction counts as failed.
	// Rate, if positive, selects an open loop: the acknowledged write transactions per second of all
	// generators together.
	Rate float64
	// BurstRate replaces Rate for the first BurstDuration of the measured time.
	BurstRate     float64
	BurstDuration time.Duration
	// Workers is the concurrency of this generator: exact in a closed loop, and an upper bound
	// (DefaultMaxInFlight) in an open loop.
	Workers int
	// MaxStartDelay, if positive, makes an open loop skip the transactions that it cannot start within that time of their
	// schedule. Its rate then falls to what the cluster sustains.
	MaxStartDelay time.Duration
	Distribution  Distribution // Zipf if empty.
	Tenants       int
	Abandon       float64 // The fraction of commits that stop as if the coordinator had crashed.
	Seed          uint64
	// ExtraClients share the measured transactions evenly with the client of the run.
	ExtraClients []*primakv.Client

	// The fields of RunJobQueue.
	Backlog        int   // The jobs that are ready at the start, over all generators.
	Partitions     int   // The partitions of the busiest of several Zipf tenants; others get their share.
	Plain          bool  // See plainTxn.
	ResidentKeys   int64 // The keys that RunLoad has written; 10% of transactions rewrite one.
	JobDuration    time.Duration
	LeaseDuration  time.Duration
	EndedRetention time.Duration // How long finished and dead jobs stay.
	// Gateway, if not nil, runs the measured transactions, except for the abandoned ones.
	Gateway *gatewayclient.Client

	BatchSize int   // The jobs per transaction of RunBatch.
	Keys      int64 // The resident keys that RunLoad writes, over all generators.

	GeneratorIndex int
	GeneratorCount int       // 1 if zero.
	StartAt        time.Time // The earliest start of the warm-up.
	// RunID separates the keys of runs. It defaults to StartAt, or to a random ID if that is zero.
	RunID string

	PIDFile  string    // Lists the server processes whose CPU time is reported.
	Progress io.Writer // Receives progress lines. May be nil.
	// OnStart, if not nil, is called when the measured time begins. It must not block.
	OnStart func()
	// OnLatency, if not nil, is called concurrently as each transaction with a latency sample ends.
	OnLatency func(latency time.Duration, isFailed bool)
}

// Validate reports the first invalid field, by the name of its command-line flag.
func (o Options) Validate() error {
	for _, field := range []struct {
		flag       string
		isNegative bool
	}{
		{"duration", o.Duration < 0}, {"warmup", o.Warmup < 0}, {"timeout", o.Timeout < 0}, {"rate", !(o.Rate >= 0)},
		{"workers", o.Workers < 0}, {"tenants", o.Tenants < 0}, {"backlog", o.Backlog < 0}, {"partitions", o.Partitions < 0},
		{"resident-keys", o.ResidentKeys < 0}, {"retention", o.EndedRetention < 0}, {"keys", o.Keys < 0},
		{"generator-count", o.GeneratorCount < 0}, {"burst-rate", !(o.BurstRate >= 0)}, {"burst-duration", o.BurstDuration < 0},
	} {
		if field.isNegative {
			return fmt.Errorf("--%s must not be negative", field.flag)
		}
	}
	switch generatorCount := max(1, o.GeneratorCount); {
	case o.Distribution != "" && o.Distribution != Uniform && o.Distribution != Zipf:
		return fmt.Errorf("--distribution is %q, expected %s or %s", o.Distribution, Uniform, Zipf)
	case !(o.Abandon >= 0 && o.Abandon < 1):
		return fmt.Errorf("--abandon is %v, expected a fraction from 0 to less than 1", o.Abandon)
	case (o.BurstRate > 0) != (o.BurstDuration > 0) || o.BurstRate > 0 && o.Rate == 0:
		return errors.New("a burst needs --rate, --burst-rate and --burst-duration")
	case o.GeneratorIndex < 0 || o.GeneratorIndex >= generatorCount:
		return fmt.Errorf("--generator-index is %d, expected 0 to %d", o.GeneratorIndex, generatorCount-1)
	case strings.ContainsAny(o.RunID, "{}/"):
		return fmt.Errorf("--run-id %q contains a brace or a slash", o.RunID)
	case generatorCount > 1 && o.Keys == 0 && o.RunID == "" && o.StartAt.IsZero():
		return errors.New("several generators need the same --run-id or --start-at")
	}
	return nil
}

// normalize validates the options and fills in their defaults.
func (o *Options) normalize() error {
	if err := o.Validate(); err != nil {
		return err
	}
	if o.Rate > 0 {
		o.Workers = cmp.Or(o.Workers, DefaultMaxInFlight)
	}
	o.Workers = cmp.Or(o.Workers, DefaultWorkers)
	o.Duration = cmp.Or(o.Duration, DefaultDuration)
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	o.Distribution = cmp.Or(o.Distribution, Zipf)
	o.Tenants = cmp.Or(o.Tenants, DefaultTenants)
	o.Partitions = cmp.Or(o.Partitions, DefaultPartitions)
	o.JobDuration = cmp.Or(o.JobDuration, DefaultJobDuration)
	o.LeaseDuration = cmp.Or(o.LeaseDuration, DefaultLeaseDuration)
	o.EndedRetention = cmp.Or(o.EndedRetention, DefaultEndedRetention)
	o.GeneratorCount = max(1, o.GeneratorCount)
	if o.RunID == "" && !o.StartAt.IsZero() {
		o.RunID = strconv.FormatInt(o.StartAt.Unix(), 36)
	}
	o.RunID = cmp.Or(o.RunID, strconv.FormatUint(rand.Uint64N(1<<36), 36))
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	return nil
}

func (o *Options) logProgress(format string, arguments ...any) {
	fmt.Fprintf(o.Progress, format+"\n", arguments...)
}
