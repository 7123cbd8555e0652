package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckReplacement(t *testing.T) {
	own, down, foreign := fakeNode{leader: "a"}, fakeNode{isDown: true}, fakeNode{isForeign: true}
	for name, testCase := range map[string]struct {
		nodes      [4]fakeNode // The seed is the last.
		isReplaced bool
	}{
		"outage":                        {[4]fakeNode{down, down, down, down}, false},
		"outage with a reused address":  {[4]fakeNode{foreign, down, down, down}, false},
		"one node of the cluster stays": {[4]fakeNode{foreign, own, foreign, foreign}, false},
		"most nodes are replaced":       {[4]fakeNode{foreign, foreign, foreign, down}, true},
		"the seed is replaced":          {[4]fakeNode{down, down, down, foreign}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithoutMap(1, "d")
			c.router.SetClusterMap(c.clusterMap)
			for index, address := range []string{"a", "b", "c", "d"} {
				c.nodes[address] = &testCase.nodes[index]
			}
			read := c.startReads(1)
			for range 200 {
				c.Advance(50 * time.Millisecond)
				require.True(t, testCase.isReplaced || c.router.CheckReplacement() == nil)
			}
			require.Equal(t, testCase.isReplaced, c.router.CheckReplacement() != nil)

			c.nodes["a"] = &own
			c.Advance(time.Second)
			requireSuccess(t, read...)
			require.Nil(t, c.router.CheckReplacement())
		})
	}
}
