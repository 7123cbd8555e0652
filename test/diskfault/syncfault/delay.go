package syncfault

import (
	"cmp"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// delaySignal makes a process read and remove its delay file.
	delaySignal  = syscall.SIGUSR2
	pollInterval = time.Millisecond
)

func getDelayPath(pid int) string {
	return filepath.Join(os.TempDir(), fmt.Sprintf("primakv-sync-delay-%d", pid))
}

// SetDelay makes each sync of the process pid, which has called Listen, start after delay. The new
// delay also applies to the syncs that are waiting. SetDelay returns once it is in effect.
func SetDelay(pid int, delay time.Duration) error {
	err := os.WriteFile(getDelayPath(pid), []byte(delay.String()), 0o600)
	// The null signal fails if the process has exited.
	for next := delaySignal; err == nil; next = 0 {
		err = syscall.Kill(pid, next)
		time.Sleep(pollInterval)
		if _, statErr := os.Stat(getDelayPath(pid)); os.IsNotExist(statErr) {
			return nil
		}
	}
	return fmt.Errorf("set the sync delay of process %d to %v: %w", pid, delay, err)
}

func listenForDelays() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, delaySignal)
	var delay atomic.Int64
	intercept := sync.OnceValue(func() error {
		return interceptSyncs(func() {
			for start := time.Now(); time.Since(start) < time.Duration(delay.Load()); {
				time.Sleep(pollInterval)
			}
		})
	})
	go func() {
		path := getDelayPath(os.Getpid())
		for range signals {
			text, readErr := os.ReadFile(path)
			parsed, parseErr := time.ParseDuration(string(text))
			delay.Store(int64(parsed))
			if err := cmp.Or(readErr, parseErr, intercept(), os.Remove(path)); err != nil {
				panic(fmt.Errorf("apply the sync delay in %s: %w", path, err))
			}
		}
	}()
}
