package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestContentionSummaryFindsAHotKeyAndForgetsIt(t *testing.T) {
	var summary contentionSummary
	const hotCount, coldCount = 1000, 9000
	for index := range hotCount + coldCount {
		key := fmt.Appendf(nil, "cold/%d", index)
		if index%10 == 0 {
			key = []byte("hot")
		}
		summary.record(key, 0)
		require.LessOrEqual(t, len(summary.keys), maxContendedKeyCount)
	}
	top := summary.listTopKeys(0)[0]
	require.Equal(t, "hot", string(top.Key.Data))
	require.LessOrEqual(t, top.Count, uint64(hotCount))
	require.GreaterOrEqual(t, top.Count, uint64(hotCount-(hotCount+coldCount)/maxContendedKeyCount))
	require.Equal(t, top.Count/4, summary.listTopKeys(2 * contentionHalfLife)[0].Count)
	require.Empty(t, summary.listTopKeys(time.Hour))
}

func TestContentionSummarySeparatesLongKeysWithOnePrefix(t *testing.T) {
	var summary contentionSummary
	prefix := bytes.Repeat([]byte("k"), maxReportedKeySize)
	summary.record(fmt.Appendf(nil, "%s1", prefix), 0)
	summary.record(fmt.Appendf(nil, "%s2", prefix), 0)
	expected := &wire.ContendedKey{Key: &wire.KeyPrefix{Data: prefix, Truncated: true}, Count: 1}
	require.Equal(t, []*wire.ContendedKey{expected, expected}, summary.listTopKeys(0))
}

func TestListOldestLocks(t *testing.T) {
	var txns []*preparedTxn
	for _, second := range []uint64{5, 2, 6, 1, 4, 3} {
		key := fmt.Appendf(nil, "key/%d", second)
		txn := &preparedTxn{CreatedAt: time.Duration(second) * time.Second}
		txn.Prewrite.CopyFrom(&wire.PrewriteRequest{StartTs: second, Primary: key, Mutations: []*wire.Mutation{{Key: key}}})
		txns = append(txns, txn)
	}
	require.Empty(t, listOldestLocks(txns, time.Second))
	var actual []string
	for _, held := range listOldestLocks(txns, 10*time.Second) {
		actual = append(actual, fmt.Sprintf("%s %d", held.Key.Data, held.AgeMs))
	}
	require.Equal(t, []string{"key/1 9000", "key/2 8000", "key/3 7000", "key/4 6000"}, actual)
}
