package router_test

import (
	"testing"
	"time"

	"github.com/primakv/primakv/internal/router"
)

// The requests for the map go to the silent seeds, and end with the search.
func TestClientThatFindsALeaderBeforeAMapSurvivesItsLastSeed(t *testing.T) {
	c := newClusterWithoutMap(1)
	c.router = router.New(router.Config{Loop: c, Sender: c, Seeds: append(c.addSilentNodes(2), "a"), IsClient: true})
	first := c.call(newRead(), longTimeout)
	c.Advance(time.Second)
	requireSuccess(t, first)
	c.nodes["a"].isDown = true
	c.elect("b")
	second := c.call(newRead(), longTimeout)
	c.Advance(time.Second)
	requireSuccess(t, second)
}
