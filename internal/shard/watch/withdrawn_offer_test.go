package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/wire"
)

// preloadingSource is a confirmingSource whose paused searches make progress in finishSearches.
type preloadingSource struct{ confirmingSource }

func (preloadingSource) IsFree(string) bool { return true }

func (s preloadingSource) RunAfterPause(pause mvcc.Pause, done func()) {
	s.pausedSearches = append(s.pausedSearches, func() {
		pause.Preload.ReadEngine(1 << 20)
		pause.Preload.Use(done)
	})
}

func (c *client) finishSearches() {
	for len(c.source.pausedSearches) > 0 {
		resume := c.source.pausedSearches[0]
		c.source.pausedSearches = c.source.pausedSearches[1:]
		resume()
	}
	c.loop.Advance(0)
}

func TestEntryWatchIsNotConfirmedWhileAWithdrawnOfferIsPassedOn(t *testing.T) {
	c := newClient(t)
	c.table.source = preloadingSource{confirmingSource{&c.source}}
	c.table.store.Put([]byte("k1"), []byte("value"), 2)
	c.reopenStore(2)
	c.addWatch(1, wire.WatchKind_WATCH_ENTRY, "k")
	c.addWatch(2, wire.WatchKind_WATCH_ENTRY, "k")
	c.poll(&wire.WatchRequest{IdsToConfirm: []uint64{2}})
	require.NotEmpty(t, c.source.pausedSearches, "the searches wait for the disk")
	c.finishSearches()
	require.Equal(t, []uint64{1}, c.firedIDs)

	c.reopenStore(3)
	c.poll(&wire.WatchRequest{RemovedIds: []uint64{1}})
	require.NotEmpty(t, c.source.pausedSearches, "the search for the next offer waits for the disk")
	c.loop.Advance(OfferTimeout / 2)
	require.True(t, c.table.sessions[1].watches[2].isConfirming)
	c.finishSearches()
	require.Equal(t, []uint64{1, 2}, c.firedIDs)
}
