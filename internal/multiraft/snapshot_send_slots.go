package multiraft

import "sync"

// outgoingSnapshotSlots also counts the transfers to each node.
type outgoingSnapshotSlots struct {
	snapshotSlots
	mutex         sync.Mutex
	countByNodeID map[uint32]int // Guarded by mutex.
}

// tryAcquireForNode also fails if nodeID has maxCount slots.
func (s *outgoingSnapshotSlots) tryAcquireForNode(nodeID uint32, maxCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countByNodeID[nodeID] >= maxCount || !s.tryAcquire() {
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
