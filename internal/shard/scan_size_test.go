package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestPageEndsBeforeTheEntryThatExceedsMaxSize(t *testing.T) {
	entries := []*wire.KeyValue{{Key: []byte("a"), Value: []byte("123")}, {Key: []byte("b"), Value: []byte("123")}}
	for _, test := range []struct {
		request       *wire.ScanRequest
		expectedCount int
		expectedKey   string
	}{
		{&wire.ScanRequest{}, 2, ""},
		{&wire.ScanRequest{MaxSize: 8}, 2, ""},
		{&wire.ScanRequest{MaxSize: 7}, 1, "b"},
		{&wire.ScanRequest{MaxSize: 3}, 0, "a"},
		{&wire.ScanRequest{MaxSize: 3, NeedsFirstEntry: true}, 1, "b"},
	} {
		fitting, nextKey := applyMaxSize(scanQuery{ScanRequest: test.request}, entries)
		require.Len(t, fitting, test.expectedCount, "%v", test.request)
		require.Equal(t, test.expectedKey, string(nextKey), "%v", test.request)
	}
}
