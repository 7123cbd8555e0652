package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/primakv/primakv/test/knownbug"
)

func TestElectionConvergesWithAVoterWhoseSyncsAreSlow(t *testing.T) {
	const syncDelay, timeout = 1300 * time.Millisecond, time.Minute
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.write(0, 10)
	c.nodes[2].syncDelay = syncDelay
	c.crash(1)
	var violation error
	for deadline := c.Now() + timeout; c.findLeader(0) == 0; c.Advance(100 * time.Millisecond) {
		if c.Now() >= deadline {
			violation = fmt.Errorf("no leader after %v with a syncDelay of %v on one voter", timeout, syncDelay)
			break
		}
	}
	knownbug.Expect(t, violation)
}
