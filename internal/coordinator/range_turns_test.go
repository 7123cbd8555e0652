package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtendToStaysWithinTheScannedPrefix(t *testing.T) {
	newRange := func(start, end string) KeyRange { return KeyRange{Start: []byte(start), End: []byte(end)} }
	for name, test := range map[string]struct{ previous, next, expected KeyRange }{
		"moving end":          {newRange("due/", "due/1204"), newRange("due/", "due/1217"), newRange("due/", "due/13")},
		"moving start":        {newRange("due/1217", "due0"), newRange("due/1204", "due0"), newRange("due/12", "due0")},
		"end of a tenant":     {newRange("t1/", "t1/k5"), newRange("t1/", "t10"), newRange("t1/", "t10")},
		"end of a tag":        {newRange("q{a}", "q{a}k5"), newRange("q{a}", "q{a~"), newRange("q{a}", "q{a~")},
		"start within a tag":  {newRange("q{a}k1", "q{a}k5"), newRange("q{a}k2", "q{a~"), newRange("q{a}k1", "q{a~")},
		"prefix ends in 0xff": {newRange("t1\xff", "t1\xffk5"), newRange("t1\xff", "t2"), newRange("t1\xff", "t2")},
	} {
		t.Run(name, func(t *testing.T) {
			actual := test.previous.extendTo(test.next)
			require.Equal(t, []string{string(test.expected.Start), string(test.expected.End)}, []string{string(actual.Start), string(actual.End)})
		})
	}
}
