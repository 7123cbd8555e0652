package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/primakv/primakv/benchmarks/peers/wholejob"
)

// jobMeasurement is one run of a store. It has either a Result or an Error.
type jobMeasurement struct {
	Store string `json:"store"`
	Mode  string `json:"mode"`
	Round int    `json:"round"`
	Error string `json:"error,omitempty"`
	*wholejob.Result
}

func (m jobMeasurement) formatCells() string {
	if m.Result == nil {
		return "failed\t\t\t\t\t\t\t\t"
	}
	return fmt.Sprintf("%.0f\t%.0f\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%d\t", m.JobsPerSecond, m.JobsPerSecondPerCore,
		m.P50Milliseconds, m.P99Milliseconds, m.ServerCores, m.ClientCores, m.StolenCores, m.VerifiedJobCount)
}

// writeReport writes a table of all runs, the guarantees of the stores, and one line of JSON.
func (c *jobComparison) writeReport(output io.Writer, measurements []jobMeasurement) error {
	table := newTable(output)
	fmt.Fprintln(table, "mode\tstore\tround\tjobs/s\tjobs/s per core\tp50 ms\tp99 ms\tserver cores\tclient cores\tstolen cores\tverified jobs\t")
	for _, mode := range c.modeNames {
		for _, name := range c.storeNames {
			for _, m := range measurements {
				if m.Mode == mode && m.Store == name {
					fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", mode, name, m.Round, m.formatCells())
				}
			}
		}
	}
	fmt.Fprintln(table, "\nLatency is from enqueue to start. The rate per core counts the busy cores of servers and client.")
	fmt.Fprintln(table, "Each store is configured to confirm an enqueue after an fsync on 2 of 3 replicas. The differences:")
	for _, name := range c.storeNames {
		fmt.Fprintf(table, "  %s %s.\n", name, jobStores[name].guarantees)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(map[string][]jobMeasurement{"measurements": measurements})
}
