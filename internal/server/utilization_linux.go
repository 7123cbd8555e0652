package server

import (
	"errors"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuTimes is cumulative.
type cpuTimes struct {
	sampledAt      time.Time
	processSeconds float64
	// These are sums over the CPUs on which the process may run. Stolen time is not idle.
	idleSeconds float64
	cpuCount    int
}

// newUtilizationMeter returns the argument of eventloop.StartTicker. It must precede
// eventloop.AddSpareProcessors, because GOMAXPROCS stands for the CPU quota of a container.
func newUtilizationMeter() func() float64 {
	processorCount := runtime.GOMAXPROCS(0)
	var previous cpuTimes
	return func() float64 {
		current, err := readCPUTimes()
		if err != nil {
			return 0
		}
		defer func() { previous = current }()
		return computeUtilization(previous, current, processorCount)
	}
}

// computeUtilization returns the busy fraction of the CPUs or that of the process's processorCount
// processors, whichever is higher. It is 0 for two samples of different sets of CPUs.
func computeUtilization(start, end cpuTimes, processorCount int) float64 {
	if start.cpuCount != end.cpuCount {
		return 0
	}
	seconds := end.sampledAt.Sub(start.sampledAt).Seconds()
	return max(
		1-(end.idleSeconds-start.idleSeconds)/seconds/float64(end.cpuCount),
		(end.processSeconds-start.processSeconds)/seconds/float64(processorCount))
}

func readCPUTimes() (cpuTimes, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTimes{}, err
	}
	var allowed unix.CPUSet
	var used unix.Timespec
	machine, err := proc.Stat()
	times := cpuTimes{sampledAt: time.Now()}
	err = errors.Join(err,
		unix.SchedGetaffinity(0, &allowed), unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
	times.processSeconds = time.Duration(used.Nano()).Seconds()
	for index, cpu := range machine.CPU {
		if allowed.IsSet(int(index)) {
			times.idleSeconds += cpu.Idle + cpu.Iowait
			times.cpuCount++
		}
	}
	return times, err
}
