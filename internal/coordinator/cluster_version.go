package coordinator

import (
	"fmt"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// GetClusterVersion returns the latest known version of the cluster, which may be outdated.
func (c *Coordinator) GetClusterVersion() clusterversion.Version {
	return c.router.GetClusterVersion()
}

// RequireClusterVersion asks the metadata leader, and fails with ErrUpgradeNotFinalized if the
// cluster's version is below the required one of feature. A caller may stop waiting for done.
func (c *Coordinator) RequireClusterVersion(required clusterversion.Version, feature string, done func(error)) {
	c.loop.Post(func() {
		c.router.RefreshClusterVersion(func(failure *wire.Error) {
			switch version := c.GetClusterVersion(); {
			case version >= required:
				done(nil)
			case failure != nil:
				done(convertError(keyspace.MetadataGroup, failure))
			default:
				done(fmt.Errorf("%w: %s needs cluster version %d, but the cluster has version %d; "+
					"run `primakv upgrade finalize`", ErrUpgradeNotFinalized, feature, required, version))
			}
		})
	})
}
