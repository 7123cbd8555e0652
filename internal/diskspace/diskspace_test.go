package diskspace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func newSpace(freeMebibytes int64) *wire.DiskSpace {
	return &wire.DiskSpace{FreeBytes: freeMebibytes * mebibyte, ReserveBytes: 300 * mebibyte}
}

func TestLevels(t *testing.T) {
	require.Equal(t, Ample, GetLevel(nil))
	for free, expected := range map[int64]Level{600: Ample, 599: Low, 300: Low, 299: Full, 200: Full, 199: Critical, 16: Critical, 15: Exhausted} {
		require.Equal(t, expected, GetLevel(newSpace(free)), "%d MiB", free)
	}
}

func TestLimitingDisk(t *testing.T) {
	for name, test := range map[string]struct {
		freeMebibytes             []int64
		blockedNodeID, expectedID uint32
	}{
		"all are ample":                           {freeMebibytes: []int64{900, 900, 900}},
		"one is full":                             {freeMebibytes: []int64{900, 250, 900}, expectedID: 2},
		"the fullest decides":                     {freeMebibytes: []int64{250, 210, 280}, expectedID: 2},
		"an exhausted minority counts as failed":  {freeMebibytes: []int64{900, 1, 500}, expectedID: 3},
		"a blocked minority counts as failed":     {freeMebibytes: []int64{900, 100, 900}, blockedNodeID: 2},
		"an exhausted one counts beside full":     {freeMebibytes: []int64{900, 10, 250}, expectedID: 2},
		"one without any space does not":          {freeMebibytes: []int64{900, 1, 250}, expectedID: 3},
		"an exhausted one counts beside a failed": {freeMebibytes: []int64{900, 1}, expectedID: 2},
	} {
		var disks []ReplicaDisk
		for index, free := range test.freeMebibytes {
			nodeID := uint32(index + 1)
			disks = append(disks, ReplicaDisk{NodeID: nodeID, Space: newSpace(free), IsBlocked: nodeID == test.blockedNodeID})
		}
		require.Equal(t, test.expectedID, FindLimitingDisk(disks, 3).NodeID, name)
	}
}

func TestWriteRateFallsWithFreeSpaceButNotToZero(t *testing.T) {
	for free, expected := range map[int64]time.Duration{300: 8 * time.Second, 150: 32 * time.Second, 16: 600 * time.Second} {
		require.InEpsilon(t, expected, ReplicaDisk{Space: newSpace(free), ReplicaCount: 10}.GetWriteTime(30*mebibyte), 0.001, "%d MiB", free)
	}
}
