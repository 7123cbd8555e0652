package main

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 1024
	// logWriteTimeout is how long a line may delay its caller, which is often an event loop.
	logWriteTimeout = 5 * time.Millisecond
	logFlushTimeout = time.Second
)

// logWriter keeps a stalled reader of the log from stalling the node. While output keeps up, Write returns
// after the line is written, so that a crash loses none. Otherwise it queues lines, and drops the excess.
type logWriter struct {
	lines        chan logLine
	pendingCount atomic.Int64
	droppedCount atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// newLogWriter reports each gap in the log with one line of formatGap.
func newLogWriter(output io.Writer, formatGap func(output io.Writer, droppedCount int64)) *logWriter {
	w := &logWriter{lines: make(chan logLine, maxQueuedLineCount)}
	go func() {
		for line := range w.lines {
			_, _ = output.Write(line.text) // There is nowhere to report a failure of the log.
			if len(w.lines) == 0 && w.droppedCount.Load() > 0 {
				formatGap(output, w.droppedCount.Swap(0))
			}
			w.pendingCount.Add(-1)
			close(line.written)
		}
	}()
	return w
}

// Write implements io.Writer, and never fails.
func (w *logWriter) Write(text []byte) (int, error) {
	line, isFirst := logLine{bytes.Clone(text), make(chan struct{})}, w.pendingCount.Add(1) == 1
	select {
	case w.lines <- line:
	default:
		w.pendingCount.Add(-1)
		w.droppedCount.Add(1)
	}
	if isFirst {
		select {
		case <-line.written:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(text), nil
}

// flush waits for the queued lines, for logFlushTimeout at most.
func (w *logWriter) flush() {
	for deadline := time.Now().Add(logFlushTimeout); w.pendingCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
