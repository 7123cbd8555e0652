package chaos

import (
	"context"
	"time"

	"github.com/primakv/primakv/internal/chaos/syncfault"
)

var slowNodeInterferences = []interference{
	{name: "slow-sync", variant: syncFaultBuild, apply: applyToVictim(delaySyncs(300 * time.Millisecond))},
	{name: "hung-sync", variant: syncFaultBuild, apply: applyToVictim(delaySyncs(time.Hour))},
	{name: "short-pauses", apply: applyToVictim(throttleProcess(40*time.Millisecond, 200*time.Millisecond))},
	{name: "long-pauses", apply: applyToVictim(throttleProcess(100*time.Millisecond, 500*time.Millisecond))},
}

// nodeFault is interference.apply for one node.
type nodeFault func(ctx context.Context, r *run, victim int) error

func applyToVictim(fault nodeFault) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		victim, err := r.selectVictim()
		if err != nil {
			return err
		}
		return fault(ctx, r, victim)
	}
}

func delaySyncs(delay time.Duration) nodeFault {
	return func(ctx context.Context, r *run, victim int) error {
		if err := syncfault.SetDelay(r.cluster.PID(victim), delay); err != nil {
			return err
		}
		<-ctx.Done()
		return syncfault.SetDelay(r.cluster.PID(victim), 0)
	}
}

// throttleProcess lets the victim run for runTime of every period.
func throttleProcess(runTime, period time.Duration) nodeFault {
	return func(ctx context.Context, r *run, victim int) (err error) {
		for ; err == nil && ctx.Err() == nil; _ = sleep(ctx, runTime) {
			err = r.pauseNode(victim, period-runTime)
		}
		return err
	}
}
