package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogOpensAfterTheReleaseOfADamagedRecordInItsLastSegment(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openLog(t, config)
	position := appendSyncedRecords(log, 3)[0].position
	require.Zero(t, log.GetDamageEnd())
	flipByte(t, listSegmentPaths(t, config.Directory)[0], 9)
	_, err := log.TryRead(position)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Eventually(t, func() bool { return log.GetDamageEnd() > position }, time.Minute, time.Millisecond)

	laterPosition := log.Append([]byte("later"))
	log.Release(log.GetDamageEnd())
	require.Eventually(t, func() bool { return log.GetDamageEnd() == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, log.Close())
	log = openLog(t, config)
	require.Equal(t, "later", string(log.Read(laterPosition)))
	require.NoError(t, log.Close())
}
