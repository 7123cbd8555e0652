package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// confirmingSource is a fakeSource that has a quorum.
type confirmingSource struct{ *fakeSource }

func (confirmingSource) ConfirmLeadership(done func()) { done() }

func (confirmingSource) QueryLockHolders(string, string, time.Duration) bool { return false }

func TestEntryWatchIsNotConfirmedDuringALaterSearch(t *testing.T) {
	c := newClient(t)
	c.table.source = confirmingSource{&c.source}
	c.addWatch(1, wire.WatchKind_WATCH_ENTRY, "k")
	require.Empty(t, c.source.pausedSearches, "the first search has ended")

	c.table.store.Put([]byte("k1"), []byte("value"), 2)
	c.reopenStore(2)
	c.table.NotifyKey("k1", 2)
	c.loop.Advance(0)
	require.NotEmpty(t, c.source.pausedSearches, "the second search waits for the disk")
	c.poll(&wire.WatchRequest{IdsToConfirm: []uint64{1}})
	c.loop.Advance(OfferTimeout / 2)
	require.True(t, c.table.sessions[1].watches[1].isConfirming)
}
