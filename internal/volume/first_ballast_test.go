package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/diskfault/smalldisk"
)

func TestOpenAllocatesTheBallast(t *testing.T) {
	directory := t.TempDir()
	v := openVolume(t, smalldisk.New(directory, testCapacity), directory)
	require.EqualValues(t, 21<<20, v.ballast.getSize())
}
