package main

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench"
)

const outageCheckInterval = time.Second

// stopOnOutage returns a variant of run that fails once a shard has served no read for timeout, except in the measured
// time, whose failures belong to the result. The unmeasured requests have longer timeouts, because they are large.
func stopOnOutage(run benchFunc, timeout time.Duration) benchFunc {
	return func(parent context.Context, client *primakv.Client, options bench.Options) (bench.Result, error) {
		ctx, cancel := context.WithCancelCause(parent)
		defer cancel(nil)
		var measuredEnd atomic.Pointer[time.Time]
		measuredEnd.Store(new(time.Time))
		options.OnStart = func() { measuredEnd.Store(new(time.Now().Add(cmp.Or(options.Duration, bench.DefaultDuration)))) }
		go func() {
			for ; ctx.Err() == nil; time.Sleep(outageCheckInterval) {
				if end := measuredEnd.Load(); time.Now().After(*end) {
					if err := checkClusterServesReads(ctx, client, timeout); errors.Is(err, context.DeadlineExceeded) && measuredEnd.Load() == end {
						cancel(err)
					}
				}
			}
		}()
		result, err := run(ctx, client, options)
		if ctx.Err() != nil && parent.Err() == nil {
			err = context.Cause(ctx)
		}
		return result, err
	}
}
