package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/client"
)

const defaultRequestTimeout = 10 * time.Second

// requestFlags are the flags of a command that performs one operation on a cluster.
type requestFlags struct {
	*connectionFlags
	timeout time.Duration
}

func addRequestFlags(command *cobra.Command, defaultTimeout time.Duration) *requestFlags {
	request := &requestFlags{connectionFlags: addConnectionFlags(command), timeout: defaultTimeout}
	command.Flags().Var((*positiveDuration)(&request.timeout), "timeout", "time limit for the operation, including retries")
	return request
}

// withClient calls operation with a connected client and a context that ends at --timeout.
func (r *requestFlags) withClient(ctx context.Context, operation func(context.Context, *primakv.Client) error) error {
	return withTimeout(ctx, r.timeout, func(ctx context.Context) error {
		client, err := r.openClient(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		return operation(ctx, client)
	})
}

// extendRequestTimeout makes each request of cluster last as long as --timeout, for an operation that nothing reruns.
func (r *requestFlags) extendRequestTimeout(cluster *primakv.Client) {
	(*client.Client)(cluster).SetRequestTimeout(r.timeout)
}

// withAdmin is withClient for administrative operations.
func (r *requestFlags) withAdmin(ctx context.Context, operation func(context.Context, *admin.Client) error) error {
	client, err := r.dialAdmin()
	if err != nil {
		return err
	}
	defer client.Close()
	return withTimeout(ctx, r.timeout, func(ctx context.Context) error { return operation(ctx, client) })
}

// withTimeout calls operation with a context that ends after timeout, the value of --timeout.
func withTimeout(ctx context.Context, timeout time.Duration, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := operation(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("not finished within --timeout %v: %w", timeout, err)
	}
	return err
}
