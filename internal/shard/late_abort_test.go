package shard

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// The outcome horizon passes 100 one outcome retention after the horizon has, and so after the abort.
func TestLateAbortIsKeptForTheOutcomeRetention(t *testing.T) {
	datadriven.RunTestFromString(t, `
watermarks safe-point=100 horizon=100 outcomes=5
----

abort txn=10
----
abort 10: aborted

watermarks safe-point=200 horizon=200 outcomes=50
----

abort txn=10
----
abort 10: aborted

abort txn=20
----
abort 20: error TXN_TOO_OLD

change-leader
----
to oracle: above 4294967297

watermarks safe-point=300 horizon=300 outcomes=100
----

abort txn=10
----
abort 10: aborted

watermarks safe-point=300 horizon=300 outcomes=101
----

abort txn=10
----
abort 10: error TXN_TOO_OLD
`, newHarness(t).runCommand)
}

func TestLateAbortsAreBoundedAndExpireNoRecordEarly(t *testing.T) {
	const abortCount, safePointOffset = 4 * maxLateAbortCount, 5000
	var aborts lateAborts
	for startTS := range keyspace.Timestamp(abortCount) {
		aborts.add(startTS, startTS+safePointOffset)
	}
	require.Len(t, aborts, maxLateAbortCount)
	for startTS := range keyspace.Timestamp(abortCount) {
		require.LessOrEqual(t, aborts.expire(startTS+safePointOffset), startTS)
	}
	require.EqualValues(t, abortCount+safePointOffset, aborts.expire(abortCount+safePointOffset))
}
