package server

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/primakv/primakv/internal/volume"
)

// reportFailure stops the server. Only the first failure counts, since it may cause the others.
func (s *Server) reportFailure(err error) {
	s.failureOnce.Do(func() {
		s.failure = err
		close(s.failed)
	})
}

// haltOnFailure is the failure handler of the log and the engine. It blocks forever, so that its
// caller neither acknowledges a failed write nor uses a failed read.
func (s *Server) haltOnFailure(err error) {
	s.reportFailure(err)
	s.haltOnce.Do(func() { close(s.halted) })
	select {}
}

// runUntilHalt runs work, which haltOnFailure may block forever, and reports whether it returned.
func (s *Server) runUntilHalt(work func()) bool {
	finished := make(chan struct{})
	go func() {
		work()
		close(finished)
	}()
	select {
	case <-finished:
		return true
	case <-s.halted:
		return false
	}
}

// explainFailure moves a corrupt store aside, and adds to the failure what an operator should do.
// It returns nil if there was no failure.
func (s *Server) explainFailure() error {
	switch {
	case !isClosed(s.failed):
		return nil
	case isCorruption(s.failure):
		path, err := s.directory.moveStoreAside()
		if err != nil {
			return errors.Join(s.failure, err)
		}
		return fmt.Errorf("node stopped and moved its damaged data to %s; start it again to rebuild it from its peers: %w", path, s.failure)
	}
	return cmp.Or(s.explainDiskError(s.failure), fmt.Errorf("node stopped: %w", s.failure))
}

// explainDiskError adds what an operator should do if the disk has caused err, and otherwise returns nil.
func (s *Server) explainDiskError(err error) error {
	switch {
	case volume.IsOutOfSpace(err):
		return fmt.Errorf("node stopped because the disk of %s is full; free some space and start it again: %w", s.directory.path, err)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("node stopped because the disk of %s has failed; repair it and start the node again, or, if every shard serves without this node, "+
			"start it on an empty directory: %w", s.directory.path, err)
	}
	return nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
