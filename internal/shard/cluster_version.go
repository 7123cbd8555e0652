package shard

import (
	"fmt"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// ClusterVersion returns the version that the shard's log has reached. It is the only version on which Apply and
// the leader's proposals may depend: the replicas' binaries and cluster maps can differ at one log index.
func (s *Shard) ClusterVersion() clusterversion.Version {
	return max(clusterversion.Base, s.clusterVersion.Load())
}

// SetClusterVersion replicates version, which is from a committed cluster map, if this replica leads and it is an increase.
func (s *Shard) SetClusterVersion(version clusterversion.Version) {
	if s.leader != nil && version > s.ClusterVersion() {
		s.leader.propose(&wire.ShardCommand{ClusterVersion: version}, newInternalRequest(new(wire.Request)))
	}
}

func (s *Shard) applyClusterVersion(version clusterversion.Version) {
	if err := s.config.Versions.CheckReadable(version); err != nil {
		panic(fmt.Errorf("shard %d: %w", s.config.Group, err))
	}
	s.clusterVersion.Store(max(s.clusterVersion.Load(), version))
}
