package client

import (
	"context"

	"github.com/primakv/primakv/internal/clusterversion"
)

// GetClusterVersion returns the latest version that any coordinator of c knows, without a request.
// A client that makes calls learns of a finalization within about 25 s.
func (c *Client) GetClusterVersion() (latest clusterversion.Version) {
	for index := range c.workers {
		latest = max(latest, c.workers[index].coordinator.GetClusterVersion())
	}
	return latest
}

// RequireClusterVersion fails with coordinator.ErrUpgradeNotFinalized if the cluster's version is
// below the required one of feature. It sends no request once c knows that version. Otherwise it
// asks the metadata leader, and may fail with coordinator.ErrUnavailable.
func (c *Client) RequireClusterVersion(ctx context.Context, required clusterversion.Version, feature string) error {
	if c.GetClusterVersion() >= required {
		return nil
	}
	return c.fetch(ctx, fetchFunc(func(done func(error)) {
		c.workers[0].coordinator.RequireClusterVersion(required, feature, done)
	}))
}
