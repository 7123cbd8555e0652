package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-txn-retains-all-reads.md.
func TestReadsOfAScriptRetainABoundedSize(t *testing.T) {
	const readCount = 2 * primakv.MaxTxnSize / primakv.MaxValueSize
	client := primakvtest.StartCluster(t)
	require.NoError(t, client.Update(t.Context(), func(txn *primakv.Txn) error {
		return txn.Put([]byte("key"), make([]byte, primakv.MaxValueSize))
	}))
	operations, err := parseScript(strings.Repeat("get key\n", readCount), encodingText)
	require.NoError(t, err)
	var reads []readResult
	require.NoError(t, client.Update(t.Context(), func(txn *primakv.Txn) (err error) {
		reads, err = applyOperations(t.Context(), txn, operations)
		return err
	}))
	buffers := map[*byte]bool{}
	for _, read := range reads {
		buffers[&read.value[0]] = true
	}
	var violation error
	if size := len(buffers) * primakv.MaxValueSize; size > primakv.MaxTxnSize {
		violation = fmt.Errorf("%d reads of one value retain %d bytes", readCount, size)
	}
	knownbug.Expect(t, violation)
}
