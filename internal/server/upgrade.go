package server

import (
	"fmt"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/node"
)

func (s *Server) newUpgradeConfig() node.UpgradeConfig {
	return node.UpgradeConfig{
		RaiseDirectoryVersion: s.raiseDirectoryVersion,
		LowerDirectoryVersion: s.lowerDirectoryVersion,
		CountOutdatedClients:  s.network.countOutdatedClients,
		GetVersionMismatch:    s.network.pool.GetVersionMismatch,
	}
}

func (s *Server) raiseDirectoryVersion(version clusterversion.Version) {
	if int(version) <= s.directory.version {
		return
	}
	if err := s.directory.writeFormatVersion(int(version)); err != nil {
		s.haltOnFailure(fmt.Errorf("raise the data directory to format version %d: %w", version, err))
	}
	s.extendMarker(s.marker.Load())
	s.extendMarker(s.secondMarker.Load())
	s.config.Logger.Info("the data directory now refuses earlier releases", "cluster_version", version)
}

func (s *Server) lowerDirectoryVersion(version clusterversion.Version) {
	if err := s.directory.writeFormatVersion(int(version)); err != nil {
		s.haltOnFailure(fmt.Errorf("lower the data directory to format version %d: %w", version, err))
	}
	s.shrinkMarker(s.marker.Load())
	s.shrinkMarker(s.secondMarker.Load())
	s.config.Logger.Info("the finalization was cancelled, and the data directory admits the previous release again", "cluster_version", version)
}

func (n *network) getAcceptedVersions() clusterversion.Range {
	if attached := n.attached.Load(); attached != nil {
		return attached.node.GetAcceptedVersions()
	}
	return clusterversion.Supported
}

func (n *network) countOutdatedClients() (clientCount int, address string) {
	if attached := n.attached.Load(); attached != nil {
		return attached.transport.CountOutdatedClients()
	}
	return 0, ""
}
