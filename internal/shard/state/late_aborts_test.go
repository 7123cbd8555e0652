package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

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
