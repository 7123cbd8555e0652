package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
)

// prepareTxn locks keys for longer than the test runs, and returns the transaction and its ID.
func prepareTxn(t *testing.T, client *primakv.Client, keys ...string) (primakv.PreparedTxn, string) {
	t.Helper()
	ctx := newContext(t)
	txn, err := client.Begin(ctx, primakv.WithLockTTL(2*hangTimeout))
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, txn.Put([]byte(key), []byte("prepared")))
	}
	prepared, err := txn.Prepare(ctx)
	require.NoError(t, err)
	return prepared, txn.ID().String()
}

func TestLocksResolveAndAbort(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{})
	client := openClient(t, cluster.Endpoints())
	require.Empty(t, cli.requireSuccess("locks"))

	_, id := prepareTxn(t, client, "a \x1b", "b", "c")
	locks := cli.requireSuccess("locks")
	require.Equal(t, 3, strings.Count(locks, "\t"+id+"\t"), locks)
	require.NotContains(t, locks, "\x1b")
	require.Contains(t, cli.requireSuccess("locks", "--json"), `"key":"b","txn_id":"`+id+`"`)
	require.Equal(t, "pending\n", cli.requireSuccess("resolve", id))
	cli.requireFailure(exitUnavailable, "--timeout", "get", "b", "--timeout", "300ms")
	cli.requireFailure(exitUnavailable, "--timeout", "scan", "--timeout", "300ms")

	for range 2 {
		require.Equal(t, "aborted\n", cli.requireSuccess("abort", id))
		require.Empty(t, cli.requireSuccess("locks"))
	}
	require.Equal(t, "aborted", decodeLastLine[map[string]string](t, cli.requireSuccess("resolve", id, "b", "--json"))["state"])
	require.Empty(t, cli.requireSuccess("scan"))

	prepared, id := prepareTxn(t, client, "a", "b", "c")
	_, err := client.CommitPrepared(newContext(t), prepared)
	require.NoError(t, err)
	require.Regexp(t, `^committed at timestamp \d+\n$`, cli.requireSuccess("resolve", id))
	cli.requireFailure(exitConflict, "committed", "abort", id)
	require.Equal(t, "prepared", cli.requireSuccess("get", "c"))
}
