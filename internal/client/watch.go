package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/coordinator"
)

const (
	// A wait for a due entry restarts once the wall clock differs by maxClockDrift from the monotonic one.
	clockCheckInterval = time.Second
	maxClockDrift      = 50 * time.Millisecond

	// confirmationTimeout is how long leaders have to confirm the watches of a wait that has expired.
	confirmationTimeout = 5 * time.Second
)

var errClockStepped = errors.New("the wall clock has stepped")

// Wait returns the index of one of conditions that holds. See coordinator.Coordinator.Wait.
func (c *Client) Wait(ctx context.Context, conditions []coordinator.WatchCondition) (int, error) {
	return c.runWait(ctx, context.Background(), conditions)
}

// WaitWithTimeout is like Wait, but returns coordinator.NoCondition once timeout has passed and every leader
// has then confirmed that it holds its watches. Without that confirmation, it fails with ErrUnavailable.
func (c *Client) WaitWithTimeout(ctx context.Context, conditions []coordinator.WatchCondition, timeout time.Duration) (int, error) {
	unconfirmed := fmt.Errorf("%w: a shard's leader has not confirmed its watches within %v", coordinator.ErrUnavailable, confirmationTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout+confirmationTimeout, unconfirmed)
	defer cancel()
	expiry, cancelExpiry := context.WithTimeout(ctx, timeout)
	defer cancelExpiry()
	index, err := c.runWait(ctx, expiry, conditions)
	if errors.Is(err, context.DeadlineExceeded) {
		err = context.Cause(ctx)
	}
	return index, err
}

// runWait makes the wait expire at the end of expiry.
func (c *Client) runWait(ctx, expiry context.Context, conditions []coordinator.WatchCondition) (int, error) {
	if err := c.checkActive(ctx); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(conditions, func(w coordinator.WatchCondition) bool { return w.RotationShard != 0 }) {
		if err := c.RequireClusterVersion(ctx, clusterversion.Version6, "a wait for a rotation"); err != nil {
			return 0, err
		}
	}
	var result int
	w := c.newWaiter()
	// All watches use one coordinator, so that they share one poll per shard.
	task := c.workers[0].coordinator.Wait(conditions, func(index int, err error) {
		result = index
		w.done(err)
	})
	defer context.AfterFunc(expiry, task.Expire)()
	err := c.waitForTask(ctx, w, task)
	return result, err
}

// WaitForEntry implements primakv.Client.WaitForEntry. now is as coordinator.WatchCondition.Now.
func (c *Client) WaitForEntry(ctx context.Context, prefixes [][]byte, now int64) (int, error) {
	conditions := make([]coordinator.WatchCondition, len(prefixes))
	for index, prefix := range prefixes {
		conditions[index] = coordinator.NewPrefixCondition(prefix, now)
	}
	return c.Wait(ctx, conditions)
}

// WaitForDueEntry implements primakv.Client.WaitForDueEntry. readWallClock returns Unix nanoseconds. Leaders
// advance a watch's time monotonically, so a step of that clock or a suspension needs a new watch.
func (c *Client) WaitForDueEntry(ctx context.Context, prefixes [][]byte, readWallClock func() int64) (int, error) {
	for {
		waitCtx, cancel := context.WithCancelCause(ctx)
		now := cancelAtClockStep(waitCtx, cancel, readWallClock)
		index, err := c.WaitForEntry(waitCtx, prefixes, now)
		cancel(nil)
		if !errors.Is(err, context.Canceled) || !errors.Is(context.Cause(waitCtx), errClockStepped) {
			return index, err
		}
	}
}

// cancelAtClockStep returns the current time of readWallClock, and checks that clock until ctx ends.
func cancelAtClockStep(ctx context.Context, cancel context.CancelCauseFunc, readWallClock func() int64) int64 {
	startedAt, wallStart := time.Now(), readWallClock()
	go func() {
		for ticks := time.Tick(clockCheckInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if (time.Duration(readWallClock()-wallStart) - time.Since(startedAt)).Abs() > maxClockDrift {
				cancel(errClockStepped)
			}
		}
	}()
	return wallStart
}

// Watch implements primakv.Txn.Watch. Every commit in keyRange that is called after it returns satisfies its result,
// even if the transaction was prepared earlier.
func (t *Txn) Watch(keyRange coordinator.KeyRange) coordinator.WatchCondition {
	change := coordinator.WatchCondition{Range: keyRange, AfterTS: t.ID().StartTS}
	// Without a snapshot or its bounds, any commit may be unseen. An AfterTS of 0 would wait for an entry instead.
	anyChange := coordinator.WatchCondition{Range: keyRange, AfterTS: coordinator.MinAfterTS}
	if change.AfterTS == 0 {
		return anyChange
	}
	var bounds coordinator.CommitBounds
	if err := t.client.fetch(cmp.Or(t.runContext, context.Background()), fetchFunc(func(done func(error)) {
		t.client.chooseCoordinator().RaiseCommitBounds(keyRange, change.AfterTS, func(result coordinator.CommitBounds) {
			bounds = result
			done(nil)
		})
	})); err != nil {
		return anyChange
	}
	change.CommitBounds = bounds
	return change
}

// WaitForChange implements primakv.Watch.Wait. change is a result of Watch.
func (t *Txn) WaitForChange(ctx context.Context, change coordinator.WatchCondition) error {
	t.mutex.Lock()
	conditions := t.txn.WatchConditions(change.Range)
	t.mutex.Unlock()
	conditions[0] = change
	_, err := t.client.Wait(ctx, conditions)
	return err
}
