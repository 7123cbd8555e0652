package main

import (
	"bytes"
	"context"
	"os"
	"time"
)

// interruptedWriteTimeout lets a command finish its output after a signal, unless its reader has stalled.
const interruptedWriteTimeout = time.Second

// interruptibleFile is standard output or error, whose blocked write fails after ctx has ended.
type interruptibleFile struct {
	ctx  context.Context
	file *os.File
}

// Write implements io.Writer.
func (f interruptibleFile) Write(data []byte) (int, error) {
	var count int
	results, retained := make(chan error, 1), bytes.Clone(data)
	go func() {
		var err error
		count, err = f.file.Write(retained)
		results <- err
	}()
	select {
	case err := <-results:
		return count, err
	case <-f.ctx.Done():
	}
	select {
	case err := <-results:
		return count, err
	case <-time.After(interruptedWriteTimeout):
		return 0, f.ctx.Err()
	}
}
