package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

// kernelCounters are cumulative, and summed over the nodes or the machine.
type kernelCounters struct {
	sampledAt                                             time.Time
	cpuSeconds, wakeupCount, readWriteCount, writtenBytes float64
	segmentCount, connectionCount, stolenSeconds          float64
	peakResidentBytes                                     uint64 // Of the largest node.
}

func readKernelCounters(pids []int) (kernelCounters, error) {
	counters := kernelCounters{sampledAt: time.Now()}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return counters, err
	}
	self, err := proc.Self()
	if err != nil {
		return counters, err
	}
	machine, statErr := proc.Stat()
	network, networkErr := self.Snmp()
	if err := errors.Join(statErr, networkErr); err != nil {
		return counters, err
	}
	// Both ends of a loopback connection are established.
	counters.segmentCount, counters.connectionCount = *network.OutSegs, *network.CurrEstab/2
	counters.stolenSeconds = machine.CPUTotal.Steal
	for _, pid := range pids {
		if err := counters.addProcess(proc, pid); err != nil {
			return counters, err
		}
	}
	return counters, nil
}

func (c *kernelCounters) addProcess(proc procfs.FS, pid int) error {
	process, err := proc.Proc(pid)
	if err != nil {
		return err
	}
	stat, statErr := process.Stat()
	transfers, transferErr := process.IO()
	threads, threadErr := proc.AllThreads(pid)
	c.cpuSeconds += stat.CPUTime()
	c.readWriteCount += float64(transfers.SyscR + transfers.SyscW)
	c.writtenBytes += float64(transfers.WriteBytes)
	for _, thread := range threads {
		status, _ := thread.NewStatus() // The thread may have exited.
		c.wakeupCount += float64(status.VoluntaryCtxtSwitches)
		c.peakResidentBytes = max(c.peakResidentBytes, status.VmHWM)
	}
	return errors.Join(statErr, transferErr, threadErr)
}

// nodeMetrics are summed over the nodes.
type nodeMetrics struct {
	sampledAt                                            time.Time
	allocationCount, allocatedBytes, compactionDebtBytes float64
	termSum                                              float64 // Of the highest term of each group.
}

func (c *cluster) readMetrics(ctx context.Context) (nodeMetrics, error) {
	metrics, pages := nodeMetrics{sampledAt: time.Now()}, make([][]byte, c.nodeCount)
	var group errgroup.Group
	for index := range pages {
		group.Go(func() (err error) {
			pages[index], err = c.getPage(ctx, index, "/metrics")
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return metrics, err
	}
	termsByGroup := map[string]float64{}
	for _, page := range pages {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
		if err != nil {
			return metrics, err
		}
		for name, total := range map[string]*float64{
			"go_memstats_mallocs_total": &metrics.allocationCount, "go_memstats_alloc_bytes_total": &metrics.allocatedBytes,
			"primakv_engine_compaction_debt_bytes": &metrics.compactionDebtBytes,
		} {
			samples := families[name].GetMetric()
			if len(samples) != 1 {
				return metrics, fmt.Errorf("metric %s has %d samples, expected 1", name, len(samples))
			}
			*total += samples[0].GetCounter().GetValue() + samples[0].GetGauge().GetValue()
		}
		for _, term := range families["primakv_replica_term"].GetMetric() {
			group := term.GetLabel()[0].GetValue()
			termsByGroup[group] = max(termsByGroup[group], term.GetGauge().GetValue())
		}
	}
	for _, term := range termsByGroup {
		metrics.termSum += term
	}
	return metrics, nil
}
