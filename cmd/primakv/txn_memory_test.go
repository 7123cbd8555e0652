package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

func TestReadsOfAScriptRetainABoundedSize(t *testing.T) {
	const readCount = 2 * primakv.MaxTxnSize / primakv.MaxValueSize
	client, value := primakvtest.StartCluster(t), strings.Repeat("v", primakv.MaxValueSize)
	require.NoError(t, client.Update(t.Context(), func(txn *primakv.Txn) error { return txn.Put([]byte("key"), []byte(value)) }))
	operations, err := parseScript(strings.Repeat("get key\n", readCount)+"get absent\ncommit\n", encodingText)
	require.NoError(t, err)
	output := &txnOutput{encoding: encodingText}
	require.NoError(t, client.Update(t.Context(), func(txn *primakv.Txn) error {
		output.discardReads()
		return applyOperations(t.Context(), txn, operations, output)
	}))
	require.LessOrEqual(t, output.buffer.Cap(), primakv.MaxTxnSize)
	var written bytes.Buffer
	require.NoError(t, output.writeCommit(&written))
	require.True(t, strings.Repeat(value+"\n", readCount)+"\n" == written.String(), "the output has %d bytes", written.Len())
	output.discardReads()
}

func TestJSONOutputOfATxnHoldsOnlyItsLastAttemptAndLeavesNoFile(t *testing.T) {
	const readCount = 2 * maxBufferedOutputSize / primakv.MaxValueSize
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	output := &txnOutput{encoding: encodingText, isJSON: true}
	defer output.discardReads()
	var lastValue string
	for _, letter := range []string{"a", "b"} {
		output.discardReads()
		lastValue = strings.Repeat(letter, primakv.MaxValueSize)
		for range readCount {
			require.NoError(t, output.addRead([]byte("key"), []byte(lastValue), true))
		}
	}
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)

	var written bytes.Buffer
	require.NoError(t, output.writeCommit(&written))
	var result struct{ Reads []struct{ Value string } }
	require.NoError(t, json.Unmarshal(written.Bytes(), &result))
	require.Len(t, result.Reads, readCount)
	for index, read := range result.Reads {
		require.True(t, read.Value == lastValue, "read %d", index)
	}
}

func TestReadThatCannotBeStoredFailsBeforeTheCommit(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	output := &txnOutput{encoding: encodingText}
	require.ErrorContains(t, output.addRead([]byte("key"), bytes.Repeat([]byte("v"), maxBufferedOutputSize), true), "TMPDIR")
}
