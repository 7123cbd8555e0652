package main

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogWriterReportsTheLinesThatItDrops(t *testing.T) {
	const lineCount = 2 * maxQueuedLineCount
	reader, writer := io.Pipe()
	log := newLogWriter(writer, func(output io.Writer, droppedCount int64) { fmt.Fprintln(output, -droppedCount) })
	for index := range lineCount {
		fmt.Fprintln(log, index)
	}
	buffered, receivedCount, number := bufio.NewReader(reader), -1, 0
	for ; number >= 0; receivedCount++ {
		_, err := fmt.Fscanln(buffered, &number)
		require.NoError(t, err)
	}
	require.Equal(t, lineCount, receivedCount-number)
}
