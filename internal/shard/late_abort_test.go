package shard

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/primakv/primakv/test/knownbug"
)

// The outcome horizon reaches 100 one outcome retention after the horizon has, and so after the abort.
func TestLateAbortIsKeptForTheOutcomeRetention(t *testing.T) {
	h := newHarness(t)
	datadriven.RunTestFromString(t, `
watermarks safe-point=100 horizon=100 outcomes=5
----

abort txn=10
----
abort 10: aborted

watermarks safe-point=200 horizon=200 outcomes=50
----
`, h.runCommand)
	repeated := h.runCommand(t, &datadriven.TestData{Cmd: "abort", CmdArgs: []datadriven.CmdArg{{Key: "txn", Vals: []string{"10"}}}})
	var violation error
	if strings.TrimSpace(repeated) != "abort 10: aborted" {
		violation = errors.New(repeated)
	}
	knownbug.Expect(t, violation)
}
