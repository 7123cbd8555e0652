package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeTurnCoversTheCommonPrefixOfAMovedBound(t *testing.T) {
	for _, test := range []struct{ previous, next, expected [2]string }{
		{[2]string{"a/1", "a/5"}, [2]string{"a/2", "a/4"}, [2]string{"a/1", "a/5"}},
		{[2]string{"a/", "a/1207"}, [2]string{"a/", "a/1231"}, [2]string{"a/", "a/13"}},
		{[2]string{"a/1231", "b"}, [2]string{"a/1207", "b"}, [2]string{"a/12", "b"}},
		{[2]string{"b", "c"}, [2]string{"a", "d"}, [2]string{"a", "d"}},
		{[2]string{"a", "b"}, [2]string{"a", ""}, [2]string{"a", ""}},
	} {
		newRange := func(bounds [2]string) KeyRange { return KeyRange{Start: []byte(bounds[0]), End: []byte(bounds[1])} }
		extended := newRange(test.previous).extendTo(newRange(test.next))
		require.Equal(t, test.expected, [2]string{string(extended.Start), string(extended.End)})
	}
}
