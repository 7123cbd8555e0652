package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNullConditionIsRefused(t *testing.T) {
	h := startHarness(t)
	commit := func(mutation string) string {
		return h.post("Commit", fmt.Sprintf(`{"txn": %q, "noReads": true, "mutations": [{"key": "other", "put": "null"}, %s]}`, h.begin(), mutation))
	}
	for _, field := range []string{"expected", "expectedBytes", "expected_bytes", "expectAbsent", "expect_absent", `\u0065xpected`} {
		response := commit(fmt.Sprintf(`{"key": "lease", "put": "holder", "%s": null}`, field))
		require.Equal(t, `"invalid_argument"`, getField(t, response, "code"), field)
		require.Contains(t, response, "mutations[1]")
	}
	response := commit(`{"key": "lease", "put": "holder", "delete": null, "expected": null, "expectAbsent": true}`)
	require.Equal(t, `"COMMITTED"`, getField(t, response, "state"), response)
}
