package shard

import (
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// SetClusterVersion replicates version, which is from a committed cluster map, if this replica leads and it is an increase.
func (s *Shard) SetClusterVersion(version clusterversion.Version) {
	if s.leader != nil && version > s.ClusterVersion() {
		s.leader.propose(&wire.ShardCommand{ClusterVersion: version}, newInternalRequest(new(wire.Request)))
	}
}

// ClusterVersion is state.State.ClusterVersion.
func (s *Shard) ClusterVersion() clusterversion.Version { return s.state.ClusterVersion() }
