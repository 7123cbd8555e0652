package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// The Judge attributes CPU delays of up to a second to the load of a node that is catching up. A
// stalled leader that is replaced before its eviction may never catch up, and so is never evicted.
func TestStalledNodeThatCannotCatchUpIsReportedAsSlow(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, 62, 12, 4)
	victim := r.findLeader(keyspace.MetadataGroup)
	throttleNode(time.Millisecond, 600*time.Millisecond)(r.simulation, victim)
	r.requireRecovery(3 * time.Second)
	var violation error
	if victim.node.GetStatus().Report.Health.Cause != wire.DelayCause_DELAY_CPU {
		violation = errors.New("the node does not report its CPU after 7 s of stalls of 600 ms")
	}
	knownbug.ExpectRace(t, violation) // About one schedule in 150 shows it.
}
