package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/primakv/primakv/test/knownbug"
)

func TestOnlyReplicaAcceptsWritesAfterSkippedCommand(t *testing.T) {
	h, _ := startLeaderWithUnreadableLockValue(t)
	var violation error
	if output := fmt.Sprint(h.sendPut(30, 1)); !strings.Contains(output, "prepared") {
		violation = fmt.Errorf("a prewrite of an undamaged key got %s", output)
	}
	knownbug.Expect(t, violation)
}
