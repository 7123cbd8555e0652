package server

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

// commitMarkerSlotSize is the size of the term and the index of one group. Each has its own checksum, because a power loss can tear the file.
const commitMarkerSlotSize = 2*8 + checksumSize

// openCommitMarker implements node.Config.OpenCommitMarker with a persistentMarker.
func (s *Server) openCommitMarker(clusterID string, nodeID uint32, groupCount int) recovery.CommitMarker {
	file := s.openPersistentMarker(clusterID, nodeID, "commits", groupCount*commitMarkerSlotSize)
	if file == nil {
		return nil
	}
	marker := make(recovery.CommitMarker, groupCount)
	for group := range groupCount {
		var entry recovery.Position
		decodeMarkerSlot(file.content[min(group*commitMarkerSlotSize, len(file.content)):], &entry.Term, &entry.Index)
		marker.SetEntry(keyspace.GroupID(group), entry)
	}
	s.startMarkerWriter(file, func() (content []byte) {
		for group := range keyspace.GroupID(groupCount) {
			entry := marker.GetEntry(group)
			content = appendMarkerSlot(content, entry.Term, entry.Index)
		}
		return content
	})
	return marker
}
