package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-damage-to-both-copies-of-a-checkpoint.md.
func TestMetadataGroupWithoutAReadableCheckpointRecovers(t *testing.T) {
	s, _ := startCheckpointingCluster(t, 3)
	s.damageMetadata(bothCopiesStart, s.machines...)
	s.scheduler.Advance(time.Minute)
	var violation error
	if s.requestTimestamp() == 0 {
		violation = errors.New("the cluster issues no timestamp a minute after the damage")
	}
	knownbug.ExpectRace(t, violation)
}
