package multiraft

import "sync"

// outgoingSnapshotSlots also counts the transfers to each node.
type outgoingSnapshotSlots struct {
	snapshotSlots
	mutex         sync.Mutex
	countByNodeID map[uint32]int // Guarded by mutex.
}

// tryAcquireForNode gives a slow node, whose disk may be hung, at most half of the slots, and never the last one. The only
// transfer to a node may use as many spare slots again, so that hung receivers exclude no other, even one that is slow itself.
func (s *outgoingSnapshotSlots) tryAcquireForNode(nodeID uint32, isSlow bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodeTransferCount, freeCount := s.countByNodeID[nodeID], maxSnapshotsPerNode-s.usedCount.Load()
	if nodeTransferCount == 0 {
		freeCount += maxSnapshotsPerNode
	}
	if freeCount <= 0 || isSlow && (freeCount == 1 || nodeTransferCount >= maxSnapshotsPerNode/2) {
		return false
	}
	s.usedCount.Add(1)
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
