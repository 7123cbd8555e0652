package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/primakv/primakv/internal/bench"
)

// p99LimitMilliseconds is the latency at which the stores' best rates are compared.
const p99LimitMilliseconds = 25

// measurement is the result of one store at one distribution and worker count.
type measurement struct {
	Store   string             `json:"store"`
	Mode    bench.Distribution `json:"mode"`
	Workers int                `json:"workers"`
	bench.Result
}

func writeJSONLines(output io.Writer, measurements []measurement) error {
	for _, m := range measurements {
		if err := json.NewEncoder(output).Encode(m); err != nil {
			return err
		}
	}
	return nil
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
}

// writeTable writes the stores of each level next to each other, and then their best rates.
func writeTable(output io.Writer, c *claimComparison, measurements []measurement) error {
	table := newTable(output)
	fmt.Fprintln(table, "mode\tworkers\tstore\ttxn/s\tp50 ms\tp99 ms\tattempts\tserver µs/txn\tclient µs/txn\tfailed\tviolations\t")
	var modes []bench.Distribution
	for _, level := range c.levels {
		modes = append(modes, level.Distribution)
		for _, m := range measurements {
			if m.Mode == level.Distribution && m.Workers == level.Workers {
				fmt.Fprintf(table, "%s\t%d\t%s\t%.0f\t%.2f\t%.2f\t%.2f\t%.0f\t%.0f\t%d\t%d\t\n", m.Mode, m.Workers, m.Store, m.TxnPerSecond,
					m.P50Milliseconds, m.P99Milliseconds, m.AttemptsPerTxn, m.ServerCPUPerTxn, m.ClientCPUPerTxn, m.Failed, m.Violations)
			}
		}
	}
	fmt.Fprintf(table, "\nbest txn/s at p99 <= %d ms\t", p99LimitMilliseconds)
	for _, name := range c.storeNames {
		fmt.Fprintf(table, "%s\t", name)
	}
	for _, mode := range slices.Compact(modes) {
		fmt.Fprintf(table, "\n%s\t", mode)
		for _, name := range c.storeNames {
			fmt.Fprintf(table, "%s\t", formatBestRate(measurements, name, mode))
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

// formatBestRate considers only the verified measurements without a failed transaction.
func formatBestRate(measurements []measurement, storeName string, mode bench.Distribution) string {
	best := 0.0
	for _, m := range measurements {
		if m.Store == storeName && m.Mode == mode && m.P99Milliseconds <= p99LimitMilliseconds && m.Failed == 0 && m.Err() == nil {
			best = max(best, m.TxnPerSecond)
		}
	}
	if best == 0 {
		return "none"
	}
	return fmt.Sprintf("%.0f", best)
}
