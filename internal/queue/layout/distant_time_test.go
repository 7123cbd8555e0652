package layout

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The example producers of earlier versions stored such times.
func TestTimeAboveMaxInt64DecodesAsTheLatest(t *testing.T) {
	require.Equal(t, time.Unix(0, math.MaxInt64), decodeTime([]byte{0: 0x80, 7: 0}))
}
