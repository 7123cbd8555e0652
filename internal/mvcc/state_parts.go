package mvcc

import (
	"fmt"

	"github.com/primakv/primakv/internal/engine"
)

// The caller's state can have tens of megabytes. A flush or a compaction holds about five copies of the value that it
// writes, so a large state is stored in parts, which follow each copy of the manifest.

// statePartSize is the size, in bytes, of each part but the last. A state up to that size stays in the manifest.
const statePartSize = 64 << 10

// AllowStateParts lets the following checkpoints use splitFormatVersion and store each chainStart, which belong to cluster version 5.
func (s *Store) AllowStateParts() { s.allowsStateParts = true }

func makeStatePartKey(index int) engine.DuplicatedKey {
	return engine.DuplicatedKey{Primary: makeKey(manifestPrefix, uint64(index)), Copy: makeKey(manifestCopyPrefix, uint64(index))}
}

// beginManifest returns the function that writes the manifest with state, and deletes the parts that no longer exist.
func (s *Store) beginManifest(state []byte) (write func(engine.Batch)) {
	previousPartCount, partCount := s.statePartCount, 0
	version, suffix := byte(formatVersion), state
	if s.allowsStateParts && len(state) > statePartSize {
		partCount = (len(state) + statePartSize - 1) / statePartSize
		version, suffix = splitFormatVersion, appendUvarints(nil, uint64(partCount))
	}
	s.statePartCount = partCount
	manifest := s.encodeManifest(version)
	return func(batch engine.Batch) {
		manifestKey.Set(batch, append(manifest, suffix...))
		for index := range partCount {
			makeStatePartKey(index).Set(batch, state[index*statePartSize:min((index+1)*statePartSize, len(state))])
		}
		for index := partCount; index < previousPartCount; index++ {
			key := makeStatePartKey(index)
			batch.Delete(key.Primary)
			batch.Delete(key.Copy)
		}
	}
}

// restoreStateParts returns the concatenation of the partCount stored parts.
func (s *Store) restoreStateParts(partCount int) []byte {
	s.statePartCount = partCount
	state := make([]byte, 0, partCount*statePartSize)
	for index := range partCount {
		part, found := makeStatePartKey(index).Get(s.space)
		if !found {
			panic(fmt.Sprintf("mvcc: checkpoint %d lacks part %d of its state", s.checkpointCount, index))
		}
		state = append(state, part...)
	}
	return state
}
