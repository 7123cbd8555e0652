package clusterversion

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatestCoversTheStoredSchema(t *testing.T) {
	schema, err := os.ReadFile("../wire/testdata/stored_schema.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(schema)) {
		var version Version
		_, err := fmt.Sscan(line, &version)
		require.NoError(t, err)
		require.LessOrEqual(t, version, Latest, "raise Latest for the schema element %q", line)
	}
}

func TestOnlyVersionsInTheRangeAreRunnable(t *testing.T) {
	versions := Range{Oldest: 5, Latest: 6}
	require.ErrorContains(t, versions.CheckRunnable(4), "still at version 4, but the binary supports only versions 5 to 6")
	require.NoError(t, versions.CheckReadable(4))
	require.NoError(t, versions.CheckRunnable(5))
	require.NoError(t, versions.CheckRunnable(6))
	require.ErrorContains(t, versions.CheckRunnable(7), "finalized at version 7")
}
