package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyReportsDamageToAnOpenLog(t *testing.T) {
	const first, middle, last = 0, 1, 2
	for name, damage := range map[string]func(t *testing.T, segments []string){
		"missing segment": func(t *testing.T, segments []string) { require.NoError(t, os.Remove(segments[middle])) },
		"damaged manifest": func(t *testing.T, segments []string) {
			flipByte(t, filepath.Join(filepath.Dir(segments[first]), manifestFileName), 8)
		},
		"damaged header":    func(t *testing.T, segments []string) { flipByte(t, segments[middle], 9) },
		"damaged payload":   func(t *testing.T, segments []string) { flipByte(t, segments[first], headerSize) },
		"damaged last":      func(t *testing.T, segments []string) { flipByte(t, segments[last], 100) },
		"truncated payload": func(t *testing.T, segments []string) { require.NoError(t, os.Truncate(segments[first], headerSize+1)) },
		"empty segment":     func(t *testing.T, segments []string) { require.NoError(t, os.Truncate(segments[middle], 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
			log := openLog(t, config)
			require.NoError(t, log.Verify())
			appendSyncedRecords(log, 40)
			require.NoError(t, log.Verify())

			damage(t, listSegmentPaths(t, config.Directory))
			require.ErrorIs(t, log.Verify(), ErrCorrupt)
			require.NoError(t, log.Close())
		})
	}
}

func TestVerifyFindsNoDamageWhileSegmentsAreRecycled(t *testing.T) {
	log := openLog(t, Config{Directory: t.TempDir(), segmentSize: testSegmentSize})
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 10 {
			log.Release(appendSyncedRecords(log, 30)[20].position)
		}
	}()
	for isWriting := true; isWriting; {
		select {
		case <-done:
			isWriting = false
		default:
		}
		require.NoError(t, log.Verify())
	}
	require.NoError(t, log.Close())
}
