package bench

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// clockTick is 1/USER_HZ, the unit of the CPU times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// CPUUsage holds cumulative user and system times.
type CPUUsage struct {
	sampledAt time.Time
	client    time.Duration
	servers   map[string]time.Duration // By PID, for the listed processes that are running.
}

// ComputeCoresSince returns the mean numbers of busy cores. A server that exited in between is
// left out, and one that started in between counts in full.
func (u CPUUsage) ComputeCoresSince(earlier CPUUsage) (clientCores, serverCores float64) {
	var serverTime time.Duration
	for pid, total := range u.servers {
		serverTime += total - earlier.servers[pid]
	}
	elapsed := u.sampledAt.Sub(earlier.sampledAt).Seconds()
	return divide((u.client - earlier.client).Seconds(), elapsed), divide(serverTime.Seconds(), elapsed)
}

// ReadCPUUsage samples this process and, unless pidFile is empty, the processes that it lists.
func ReadCPUUsage(pidFile string) (CPUUsage, error) {
	var self syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &self); err != nil {
		return CPUUsage{}, fmt.Errorf("read the CPU time of this process: %w", err)
	}
	usage := CPUUsage{time.Now(), time.Duration(self.Utime.Nano() + self.Stime.Nano()), map[string]time.Duration{}}
	if pidFile == "" {
		return usage, nil
	}
	content, err := os.ReadFile(pidFile)
	if err != nil {
		return CPUUsage{}, fmt.Errorf("read PID file: %w", err)
	}
	processes := readProcessTable()
	for pid := range strings.FieldsSeq(string(content)) {
		if _, isRunning := processes.times[pid]; isRunning {
			usage.servers[pid] = processes.sumTree(pid)
		}
	}
	if len(usage.servers) == 0 {
		return CPUUsage{}, fmt.Errorf("no process listed in %s is in /proc", pidFile)
	}
	return usage, nil
}

type processTable struct {
	times    map[string]time.Duration // Includes the descendants that have exited.
	children map[string][]string
}

func readProcessTable() processTable {
	table := processTable{map[string]time.Duration{}, map[string][]string{}}
	statPaths, _ := filepath.Glob("/proc/[0-9]*/stat") // Only a malformed pattern is an error.
	for _, statPath := range statPaths {
		stat, err := os.ReadFile(statPath)
		// fields[0] is field 3 (state) of proc_pid_stat(5).
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if err != nil || len(fields) < 15 {
			continue // The process exited after the directory listing.
		}
		pid := filepath.Base(filepath.Dir(statPath))
		table.children[fields[1]] = append(table.children[fields[1]], pid)
		for _, field := range fields[11:15] { // utime, stime, cutime, cstime
			ticks, _ := strconv.ParseInt(field, 10, 64)
			table.times[pid] += time.Duration(ticks) * clockTick
		}
	}
	return table
}

func (t processTable) sumTree(pid string) time.Duration {
	total := t.times[pid]
	for _, child := range t.children[pid] {
		total += t.sumTree(child)
	}
	return total
}
