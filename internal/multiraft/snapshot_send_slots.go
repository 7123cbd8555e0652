package multiraft

import "sync"

// outgoingSnapshotSlots also counts the transfers to each node.
type outgoingSnapshotSlots struct {
	snapshotSlots
	mutex         sync.Mutex
	countByNodeID map[uint32]int // Guarded by mutex.
}

// tryAcquireForNode gives a slow node, whose disk may be hung, at most half of the slots, and never the last one.
func (s *outgoingSnapshotSlots) tryAcquireForNode(nodeID uint32, isSlow bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAtSlowLimit := s.countByNodeID[nodeID] >= maxSnapshotsPerNode/2 || s.usedCount.Load() >= maxSnapshotsPerNode-1
	if isSlow && isAtSlowLimit || !s.tryAcquire() {
		return false
	}
	if s.countByNodeID == nil {
		s.countByNodeID = map[uint32]int{}
	}
	s.countByNodeID[nodeID]++
	return true
}

func (s *outgoingSnapshotSlots) releaseForNode(nodeID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countByNodeID[nodeID]--
	s.release()
}
