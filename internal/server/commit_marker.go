package server

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

// commitMarkerSlotSize is the size of the term and the index of one group. Each has its own checksum, because a power loss can tear the file.
const commitMarkerSlotSize = 2*8 + checksumSize

// openCommitMarker implements node.Config.OpenCommitMarker with a persistentMarker.
func (s *Server) openCommitMarker(clusterID string, nodeID uint32, _ int) recovery.CommitMarker {
	file := s.openPersistentMarker(clusterID, nodeID, "commits", markerSlotCount*commitMarkerSlotSize)
	if file == nil {
		return nil
	}
	marker := make(recovery.CommitMarker, markerSlotCount)
	storedCount := len(file.content) / commitMarkerSlotSize
	for group := range storedCount {
		var entry recovery.Position
		decodeMarkerSlot(file.content[group*commitMarkerSlotSize:], &entry.Term, &entry.Index)
		marker.SetEntry(keyspace.GroupID(group), entry)
	}
	s.startMarkerWriter(file, func() []byte {
		content := encodeCommitMarker(marker, storedCount)
		storedCount = len(content) / commitMarkerSlotSize
		return content
	})
	return marker
}

// encodeCommitMarker omits the empty slots at the end of marker, which a reader takes as empty. It includes
// the first storedCount slots, since the file would otherwise keep an entry that has been cleared.
func encodeCommitMarker(marker recovery.CommitMarker, storedCount int) (content []byte) {
	slotCount := len(marker)
	for slotCount > storedCount && marker.GetEntry(keyspace.GroupID(slotCount-1)) == (recovery.Position{}) {
		slotCount--
	}
	for group := range keyspace.GroupID(slotCount) {
		entry := marker.GetEntry(group)
		content = appendMarkerSlot(content, entry.Term, entry.Index)
	}
	return content
}
