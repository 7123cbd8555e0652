package primakv_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// TestMethodsCopyTheirArguments overwrites each argument as soon as its call has returned.
func TestMethodsCopyTheirArguments(t *testing.T) {
	f := newFixture(t)
	var buffers [][]byte
	newBuffer := func(content []byte) []byte {
		buffers = append(buffers, bytes.Clone(content))
		return buffers[len(buffers)-1]
	}
	overwriteBuffers := func(err error) {
		t.Helper()
		require.NoError(t, err)
		for _, buffer := range buffers {
			clear(buffer)
		}
	}
	keys, prefix, primary := f.makeKeys(5), []byte(f.prefix), f.makeKey("primary")
	f.write(keys[:4], "old")

	option := primakv.WithPrimary(newBuffer(primary))
	overwriteBuffers(nil)
	txn := f.begin(option)
	watch := txn.Watch(newBuffer(prefix), newBuffer(primakv.PrefixEnd(prefix)))
	entries := txn.Scan(f.ctx, newBuffer(keys[1]), newBuffer(keys[3]), primakv.ScanOptions{})
	overwriteBuffers(nil)
	var scannedKeys [][]byte
	for entry, err := range entries {
		scannedKeys, buffers = append(scannedKeys, bytes.Clone(entry.Key)), append(buffers, entry.Key, entry.Value)
		overwriteBuffers(err)
	}
	require.Equal(t, keys[1:3], scannedKeys)

	overwriteBuffers(txn.Put(newBuffer(keys[0]), newBuffer([]byte("new"))))
	overwriteBuffers(txn.PutIf(newBuffer(keys[1]), newBuffer([]byte("new")), newBuffer([]byte("old"))))
	overwriteBuffers(txn.Delete(newBuffer(keys[2])))
	overwriteBuffers(txn.DeleteIf(newBuffer(keys[3]), newBuffer([]byte("old"))))
	overwriteBuffers(txn.Add(newBuffer(keys[4]), 1))
	value, err := txn.Get(f.ctx, newBuffer(keys[0]))
	buffers = append(buffers, value, txn.ID().Primary)
	overwriteBuffers(err)
	require.NoError(t, txn.Commit(f.ctx))

	require.Equal(t, primary, txn.ID().Primary)
	require.NoError(t, watch.Wait(f.ctx))
	f.expectValues(keys[:2], []byte("new"))
	f.expectValues(keys[2:4], nil)
	f.expectValues(keys[4:], []byte{1, 0, 0, 0, 0, 0, 0, 0})
}
