package primakv

import (
	"bytes"
	"context"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// Watch waits for a change that a transaction has not seen. It holds no resources outside of Wait.
type Watch struct {
	txn    *Txn
	change coordinator.WatchCondition
}

// Watch returns a watch of the keys with start <= key < end. An empty end means no upper bound. It may
// precede or follow the reads of that range. It takes a round trip to the range's shards, of at most 2 s.
// If one does not answer, Wait may return without a change once that shard is available.
func (t *Txn) Watch(start, end []byte) *Watch {
	return &Watch{t, t.unwrap().Watch(coordinator.KeyRange{Start: bytes.Clone(start), End: bytes.Clone(end)})}
}

// Wait returns nil once a commit that the transaction's snapshot lacks, its own included, has written
// in the range. So does any other commit there that was called after [Txn.Watch] returned, such as that of a
// transaction that was already prepared. Where the transaction used SkipLocked scans, Wait also returns as
// [Client.WaitForEntry] does. Call it after the transaction has ended.
//
// Wait never misses a change, but may return without one, so read again. It lasts through leader
// changes and outages until ctx ends, and fails with ErrOverloaded if a shard has no room for the watch,
// or with ErrUnavailable if another cluster has replaced the client's, or its certificate has expired (see [Config.TLS]).
func (w *Watch) Wait(ctx context.Context) error { return w.txn.unwrap().WaitForChange(ctx, w.change) }

// WaitForEntry returns the index of one of prefixes under which a SkipLocked scan would find an entry.
// Each entry wakes one waiter among all clients, the oldest first, and another every 500 ms until a
// transaction takes it. Another worker may get there first. It fails as [Watch.Wait] does.
func (c *Client) WaitForEntry(ctx context.Context, prefixes ...[]byte) (int, error) {
	return c.unwrap().WaitForEntry(ctx, prefixes, 0)
}

// WaitForDueEntry is like WaitForEntry for keys in which a time follows the prefix, as Unix nanoseconds
// in 8 big-endian bytes. An entry counts once this process's clock has reached its time.
func (c *Client) WaitForDueEntry(ctx context.Context, prefixes ...[]byte) (int, error) {
	return c.unwrap().WaitForDueEntry(ctx, prefixes, func() int64 { return time.Now().UnixNano() })
}
