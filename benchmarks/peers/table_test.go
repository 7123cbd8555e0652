package main

import (
	"testing"

	"github.com/primakv/primakv/internal/bench"
)

func TestBestRateIgnoresSlowFailedAndUnverifiedMeasurements(t *testing.T) {
	var measurements []measurement
	for _, result := range []bench.Result{
		{TxnPerSecond: 100, P99Milliseconds: 25},
		{TxnPerSecond: 50, P99Milliseconds: 1},
		{TxnPerSecond: 200, P99Milliseconds: 26},
		{TxnPerSecond: 300, Failed: 1},
		{TxnPerSecond: 400, Violations: 1},
	} {
		measurements = append(measurements, measurement{Store: "etcd", Mode: bench.Zipf, Result: result})
	}
	for mode, expected := range map[bench.Distribution]string{bench.Zipf: "100", bench.Uniform: "none"} {
		if actual := formatBestRate(measurements, "etcd", mode); actual != expected {
			t.Errorf("best %s rate is %s, expected %s", mode, actual, expected)
		}
	}
}
