package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
)

// The cluster marker is a file with the ID of the node's latest cluster. It outlasts the data directory and a reboot.
// It can only postpone a join, so a node that cannot use it starts as on a new machine.
const (
	clusterMarkerFormatVersion = 1
	clusterMarkerWarning       = "cannot use the cluster marker, which keeps a wiped node out of other clusters; set --cluster-id"
)

// getClusterMarkerPath returns "" if the node keeps no persistent markers.
func (s *Server) getClusterMarkerPath() (string, error) {
	if s.config.RuntimeDirectory == "" || s.config.PersistentMarkerDirectory == "" {
		return "", nil
	}
	directory := getMarkerDirectory(s.config.PersistentMarkerDirectory)
	dataPath, err := filepath.Abs(s.config.DataDirectory)
	if err := errors.Join(err, makePrivateDirectory(directory)); err != nil {
		return "", err
	}
	digest := sha256.Sum256([]byte(s.address + "\x00" + dataPath))
	return filepath.Join(directory, fmt.Sprintf("cluster-v%d-%x", clusterMarkerFormatVersion, digest[:8])), nil
}

// readClusterMarker returns node.Config.PreviousClusterID.
func (s *Server) readClusterMarker() string {
	defer s.startMarkerWaitWarning().Stop()
	var content []byte
	path, err := s.getClusterMarkerPath()
	if path != "" {
		content, err = os.ReadFile(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn(clusterMarkerWarning, "error", err)
	}
	return string(content)
}

// recordClusterID implements node.Config.RecordClusterID. It repeats a failed write until the node stops.
func (s *Server) recordClusterID(clusterID string) {
	defer s.startMarkerWaitWarning().Stop()
	err := s.writeClusterMarker(clusterID)
	if err == nil {
		return
	}
	s.config.Logger.Warn(clusterMarkerWarning, "error", err)
	go func() {
		for {
			select {
			case <-s.done:
				_ = s.closeClusterMarker() // It is open for reading only.
				return
			case <-time.After(persistentMarkerInterval):
			}
			if s.clusterMarker.Load() == nil {
				_ = s.writeClusterMarker(clusterID) // The first failure is logged.
			}
		}
	}()
}

func (s *Server) writeClusterMarker(clusterID string) error {
	path, err := s.getClusterMarkerPath()
	if path == "" {
		return err
	}
	// The ID of an earlier cluster would keep the node out of its own after a wipe. A deletion needs no free space.
	if content, err := os.ReadFile(path); err == nil && string(content) != clusterID {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return s.replaceClusterMarker(path, clusterID)
}

// replaceClusterMarker keeps the file locked until the node stops, because systemd-tmpfiles deletes old files unless they are.
func (s *Server) replaceClusterMarker(path, clusterID string) error {
	if err := errors.Join(durable.WriteFile(vfs.Default, path, []byte(clusterID)), durable.SyncDirectory(vfs.Default, s.config.PersistentMarkerDirectory)); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	err = lockFile(file)
	s.clusterMarker.Store(file) // A stopping node may close it from here on.
	return err
}

func (s *Server) closeClusterMarker() error {
	if file := s.clusterMarker.Swap(nil); file != nil {
		return file.Close()
	}
	return nil
}
