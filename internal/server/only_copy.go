package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/placement"
)

// A store that no peer can rebuild is never moved aside. Empty files record that, because they stay readable
// when the engine, which has the cluster map, cannot be opened.
const (
	onlyCopyFileName = "ONLY_COPY"
	// unknownPeersFileName exists from the upgrade of a directory of format 1 until its store is first opened.
	unknownPeersFileName = "UNKNOWN_PEERS"
	// recoverySourceFileName exists from a recovery that restarts a group from this store until each of its groups has a second copy.
	recoverySourceFileName = "RECOVERY_SOURCE"
)

func (d *dataDirectory) getOnlyCopyPath() string {
	return filepath.Join(d.path, storeDirectoryName, onlyCopyFileName)
}

// markOnlyCopy implements node.Config.MarkOnlyCopy.
func (s *Server) markOnlyCopy() {
	s.store.onlyCopyOnce.Do(func() {
		s.store.log.EnableTruncationCheck()
		if err := durable.WriteFile(vfs.Default, s.directory.getOnlyCopyPath(), nil); err != nil {
			s.haltOnFailure(err)
		}
	})
}

func (d *dataDirectory) getRecoverySourcePath() string {
	return filepath.Join(d.path, storeDirectoryName, recoverySourceFileName)
}

// isRecoverySource is true unless the file is known to be absent.
func (d *dataDirectory) isRecoverySource() bool {
	_, err := os.Lstat(d.getRecoverySourcePath())
	return !errors.Is(err, fs.ErrNotExist)
}

// storeRecoverySource implements node.Config.StoreRecoverySource.
func (s *Server) storeRecoverySource(isSource bool) {
	fileSystem, path := s.volume.FileSystem(), s.directory.getRecoverySourcePath()
	var err error
	if isSource {
		err = durable.WriteFile(fileSystem, path, nil)
	} else if err = fileSystem.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		err = durable.SyncDirectory(fileSystem, filepath.Dir(path))
	}
	if err != nil {
		s.haltOnFailure(err)
	}
}

// classifyStore records whether the store of the started node is an only copy.
func (s *Server) classifyStore() error {
	if clusterMap := s.node.ClusterMap(); clusterMap != nil {
		clusterMap = clusterMap.CloneVT()
		if clusterMap.ReplicationFactor == 0 { // A map of format 1.
			placement.SetReplicationFactor(clusterMap)
		}
		if clusterMap.ReplicationFactor == 1 {
			s.markOnlyCopy()
		}
	}
	if err := os.Remove(s.directory.getPath(unknownPeersFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkRebuildable returns an error unless the node's peers can rebuild its store.
func (d *dataDirectory) checkRebuildable() error {
	const advice = "repair it, or restore a backup into a new cluster"
	storePath := d.getPath(storeDirectoryName)
	for _, file := range []struct{ path, format string }{
		{d.getOnlyCopyPath(), "%s is the cluster's only copy and stays in place: " + advice},
		{d.getPath(unknownPeersFileName), "%s is the cluster's only copy and stays in place if the cluster has one node: " + advice +
			"; if the cluster has other nodes, move that directory away and start this node again"},
	} {
		_, err := os.Lstat(file.path)
		if err == nil {
			return fmt.Errorf(file.format, storePath)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if d.isRecoverySource() {
		return fmt.Errorf("%s may be the only copy of a shard since `primakv recover`, and stays in place: %s; "+
			"to give up all replicas of this node, including the intact ones, delete %s and start it again", storePath, advice, d.getRecoverySourcePath())
	}
	return nil
}

// explainLostEntries adds to an error of node.Start what an operator should do. The marker must still be open.
func (s *Server) explainLostEntries(err error) error {
	if !errors.Is(err, multiraft.ErrLostEntries) {
		return err
	}
	return fmt.Errorf("%w; %s is damaged or a stale copy, and the cluster has no other node: start on the current data directory, "+
		"or delete the restart marker %s to accept the loss", err, s.directory.path, strings.Join(s.listMarkerPaths(), " and "))
}
