package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/test/partition"
	"github.com/primakv/primakv/test/slowtest"
)

func TestBackupOutlastsAPartitionOfItsClient(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	network, address := partition.NewNetwork(), reserveAddress(t)
	t.Cleanup(network.Close)
	proxy, err := network.AddProxy(address)
	require.NoError(t, err)
	startSingleNode(t, address, proxy)
	application := openClient(t, []string{proxy})
	require.NoError(t, writeEntries(t.Context(), application, newEntries("old")))
	cluster, err := client.Open(t.Context(), []string{proxy}, transport.PoolConfig{Name: "backup"})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)

	var later *client.Txn
	entries := backUpEntries(t, cluster, newOptions(func() {
		link := partition.Link{From: "backup", To: proxy}
		defer network.Block([]partition.Link{link, link.Reverse()})()
		assert.NoError(t, writeEntries(t.Context(), application, newEntries("new")))
		later, err = application.Begin(t.Context(), coordinator.Options{Primary: []byte("key0")})
		if assert.NoError(t, err) {
			later.Release()
		}
		time.Sleep(15 * time.Second) // Exceeds the version retention.
	}))
	require.Equal(t, newEntries("old"), entries)

	require.Eventually(t, func() bool {
		txn, err := application.Resume(t.Context(), later.ID(), coordinator.ReadSet{}, coordinator.Options{})
		if err == nil {
			_, err = txn.BatchGet(t.Context(), [][]byte{[]byte("key0")})
		}
		return errors.Is(err, coordinator.ErrTxnTooOld)
	}, 30*time.Second, 100*time.Millisecond, "the backup releases its pin")
}
