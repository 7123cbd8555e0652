package metadata

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// The watermarks of a deposed leader may lack a recovery fence whose broadcast has ended.
func TestDeposedLeaderReturnsNoWatermarks(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	require.NotNil(t, h.sendReport(1))
	h.hasNoQuorum = true
	pending := h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: &wire.NodeReport{NodeId: 1}}})
	var violation error
	if pending.response.GetAdmin().GetReport() != nil {
		violation = errors.New("a leader without a quorum answered a report")
	}
	knownbug.Expect(t, violation)
}
