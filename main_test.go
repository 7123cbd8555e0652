package primakv_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/testcluster"
)

// The tests and the examples share one cluster, and use distinct keys.
var (
	endpoints []string
	client    *primakv.Client
)

const testTimeout = time.Minute

func TestMain(m *testing.M) {
	if err := runWithCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runWithCluster(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "primakv-test")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := testcluster.Start(directory, slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	endpoints = cluster.Endpoints()
	if client, err = primakv.Open(context.Background(), primakv.Config{Endpoints: endpoints}); err != nil {
		return err
	}
	m.Run()
	return client.Close()
}

// fixture gives one test its own keys.
type fixture struct {
	*testing.T
	ctx    context.Context
	prefix string
}

func newFixture(t *testing.T) fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := fixture{T: t, ctx: ctx}
	txn := f.begin()
	require.NoError(t, txn.Rollback(ctx))
	f.prefix = fmt.Sprintf("%s/%d/", t.Name(), txn.ID().StartTS)
	return f
}

func (f fixture) makeKey(name string) []byte { return []byte(f.prefix + name) }

// makeKeys returns count keys in ascending order, spread over the shards.
func (f fixture) makeKeys(count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = f.makeKey(fmt.Sprintf("%06d", index))
	}
	return keys
}

func (f fixture) begin(options ...primakv.TxnOption) *primakv.Txn {
	f.Helper()
	txn, err := client.Begin(f.ctx, options...)
	require.NoError(f, err)
	return txn
}

func putAll(txn *primakv.Txn, keys [][]byte, value string) error {
	for _, key := range keys {
		if err := txn.Put(key, []byte(value)); err != nil {
			return err
		}
	}
	return nil
}

func (f fixture) beginWrite(keys [][]byte, value string, options ...primakv.TxnOption) *primakv.Txn {
	f.Helper()
	txn := f.begin(options...)
	require.NoError(f, putAll(txn, keys, value))
	return txn
}

func (f fixture) write(keys [][]byte, value string) {
	f.Helper()
	require.NoError(f, client.Update(f.ctx, func(txn *primakv.Txn) error { return putAll(txn, keys, value) }))
}

// expectValues requires that each of keys has the value expected, where nil means absent.
func (f fixture) expectValues(keys [][]byte, expected []byte) {
	f.Helper()
	var values [][]byte
	require.NoError(f, client.View(f.ctx, func(txn *primakv.Txn) (err error) {
		values, err = txn.BatchGet(f.ctx, keys)
		return err
	}))
	for index, value := range values {
		require.Equal(f, expected, value, "key %s", keys[index])
	}
}

func (f fixture) scanKeys(txn *primakv.Txn, prefix []byte, options primakv.ScanOptions) (keys [][]byte) {
	f.Helper()
	for entry, err := range txn.Scan(f.ctx, prefix, primakv.PrefixEnd(prefix), options) {
		require.NoError(f, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

func (f fixture) listLocks() (locks []primakv.Lock) {
	f.Helper()
	for lock, err := range client.ListLocks(f.ctx) {
		require.NoError(f, err)
		if strings.HasPrefix(string(lock.Key), f.prefix) {
			locks = append(locks, lock)
		}
	}
	return locks
}

// waitUntilUnlocked fails once f.ctx ends.
func (f fixture) waitUntilUnlocked() {
	f.Helper()
	for len(f.listLocks()) > 0 {
		time.Sleep(time.Millisecond)
	}
}
