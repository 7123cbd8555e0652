package coordinator

import (
	"bytes"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// Each round of reads of a holder delays its whole queue. Its first Read therefore also fetches the keys that the
// previous attempt read, and later ones take their values from there.

// maxPrefetchCount bounds the values that an attempt retains and may never use.
const maxPrefetchCount = 16

// listPrefetchKeys returns RetryState.prefetchKeys for spans.
func (t *Txn) listPrefetchKeys(spans []*wire.Span) (keys [][]byte) {
	for _, span := range spans {
		if use := t.keys.Get(span.Key); use.IsRead && !use.IsReserved && len(keys) < maxPrefetchCount {
			keys = append(keys, span.Key)
		}
	}
	return keys
}

// addPrefetchKeys returns keys, followed by the other keys to prefetch if this is a holder's first Read of one of them.
func (t *Txn) addPrefetchKeys(keys [][]byte) [][]byte {
	if t.queue.priority == 0 || t.prefetched != nil || len(keys) > maxPrefetchCount {
		return keys
	}
	others := slices.DeleteFunc(slices.Clone(t.options.Retry.prefetchKeys), func(other []byte) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, other) })
	})
	if len(others) == len(t.options.Retry.prefetchKeys) {
		return keys
	}
	return slices.Concat(keys, others)
}

// findPrefetched returns the stored value of key, or nil.
func (t *Txn) findPrefetched(key []byte) *wire.Value {
	for _, item := range t.prefetched {
		if bytes.Equal(item.key, key) {
			return item.value
		}
	}
	return nil
}
