package bench

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the largest latency that a histogram distinguishes.
const maxLatency = 10 * time.Minute

// newHistogram returns a histogram of microseconds whose values are at most 1% too high.
func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLatency.Microseconds(), 2) }

func recordLatency(histogram *hdrhistogram.Histogram, latency time.Duration) {
	_ = histogram.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // The value is in range.
}

func getMilliseconds(histogram *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(histogram.ValueAtPercentile(percentile)) / 1e3
}

func encodeHistogram(histogram *hdrhistogram.Histogram) string {
	encoded, err := histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		panic(fmt.Sprintf("encode a histogram in memory: %v", err))
	}
	return string(encoded)
}

func mergeEncodedHistogram(target *hdrhistogram.Histogram, encoded string) error {
	histogram, err := hdrhistogram.Decode([]byte(encoded))
	if err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	target.Merge(histogram)
	return nil
}

type latencyHistograms struct{ busiestTenant, otherTenants *hdrhistogram.Histogram }

func newLatencyHistograms() latencyHistograms {
	return latencyHistograms{newHistogram(), newHistogram()}
}

// intervalCounts accumulates one Interval.
type intervalCounts struct {
	latencies    *hdrhistogram.Histogram
	acknowledged int64
	failures     map[FailureKind]int64
}

func newIntervalCounts() intervalCounts {
	return intervalCounts{latencies: newHistogram(), failures: map[FailureKind]int64{}}
}

func (c *intervalCounts) summarize(startUnix float64) Interval {
	var failedCount int64
	for _, count := range c.failures {
		failedCount += count
	}
	return Interval{
		StartUnix:       startUnix,
		TxnPerSecond:    float64(c.acknowledged) / intervalDuration.Seconds(),
		P50Milliseconds: getMilliseconds(c.latencies, 50),
		P99Milliseconds: getMilliseconds(c.latencies, 99),
		Failed:          failedCount,
		Failures:        listFailures(c.failures),
		Histogram:       encodeHistogram(c.latencies),
	}
}
