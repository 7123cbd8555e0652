package chaos

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// oldBenchmark repeats the job queue benchmark of the nodes' first binary. Each of its many clients is
// lightly loaded, and so sends its requests through one node.
type oldBenchmark struct {
	*run
	loop       errgroup.Group
	isStopping atomic.Bool
}

func (r *run) startOldBenchmark() *oldBenchmark {
	b := &oldBenchmark{run: r}
	b.loop.Go(func() (err error) {
		for err == nil && !b.isStopping.Load() {
			err = b.runOnce()
		}
		return err
	})
	return b
}

// stop waits for the current run, and returns the first error of any.
func (b *oldBenchmark) stop() error {
	b.isStopping.Store(true)
	return b.loop.Wait()
}

// runOnce relies on the exit status for violations and remaining locks.
func (b *oldBenchmark) runOnce() error {
	command := exec.CommandContext(b.ctx, b.nodeExecutable, "bench", "jobqueue", "--json",
		"--endpoints", strings.Join(b.Endpoints, ","), "--clients", "100", "--rate", fmt.Sprint(b.Rate),
		"--tenants", "100", "--backlog", "200", "--warmup", "0s", "--duration", "5s")
	var progress bytes.Buffer
	command.Stderr = &progress
	output, err := command.Output()
	var result struct{ Acknowledged, Failed int64 }
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err == nil && (result.Failed > 0 || result.Acknowledged == 0) {
		err = fmt.Errorf("%d transactions failed and %d were acknowledged", result.Failed, result.Acknowledged)
	}
	if err != nil {
		return fmt.Errorf("the benchmark of the old binary: %w: %s", err, &progress)
	}
	b.addFigure("old_benchmark_txns", float64(result.Acknowledged))
	return nil
}
