package admin

import (
	"context"
	"time"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
)

// Recover runs generation.Recover with the client's loop, router and clock in config. It needs no quorum.
// It must return before Close.
func (c *Client) Recover(ctx context.Context, config generation.Config) (result generation.Result, err error) {
	waitForEndpoints, err := c.fetchEndpointMaps(ctx)
	if err != nil {
		return result, err
	}
	waitForEndpoints() // One may be a node that only lost nodes know.
	config.Loop, config.Router, config.Time = c.caller.Loop, c.caller.Router, time.Now()
	config.GetVersionMismatch = c.caller.GetVersionMismatch
	var run *generation.Run
	done := make(chan struct{})
	config.Loop.Post(func() {
		run = generation.Recover(config, func(final generation.Result, finalErr error) {
			result, err = final, finalErr
			close(done)
		})
	})
	defer context.AfterFunc(ctx, func() { config.Loop.Post(func() { run.Interrupt(context.Cause(ctx)) }) })()
	<-done
	return result, err
}

// AcknowledgeDataLoss removes the loss reports from the cluster's status, and returns them.
func (c *Client) AcknowledgeDataLoss(ctx context.Context) ([]*wire.LossReport, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	update := &wire.RecoveryUpdate{Generation: status.Generation, Change: &wire.RecoveryUpdate_Acknowledge{Acknowledge: true}}
	_, err = c.callLeader(ctx, &wire.AdminRequest{Body: &wire.AdminRequest_UpdateRecovery{UpdateRecovery: update}}, updateTimeout)
	return status.Losses, err
}
