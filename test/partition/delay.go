package partition

import (
	"bytes"
	"context"
	"io"
	"time"
)

const (
	chunkSize = 32 << 10
	// maxDelayedChunkCount bounds the memory of one direction of a connection.
	maxDelayedChunkCount = 128
)

// delayedReader returns the bytes of its source, and then its error, a fixed time after their
// arrival. It reads ahead, so the delay does not limit the throughput.
type delayedReader struct {
	ctx     context.Context
	chunks  chan delayedChunk
	current delayedChunk
}

type delayedChunk struct {
	data  []byte
	err   error
	dueAt time.Time
}

// newDelayedReader reads source until it fails, or until the first read that returns after the end of ctx.
func newDelayedReader(ctx context.Context, source io.Reader, delay time.Duration) *delayedReader {
	r := &delayedReader{ctx: ctx, chunks: make(chan delayedChunk, maxDelayedChunkCount)}
	go func() {
		buffer := make([]byte, chunkSize)
		for err := error(nil); err == nil; {
			var size int
			size, err = source.Read(buffer)
			select {
			case r.chunks <- delayedChunk{bytes.Clone(buffer[:size]), err, time.Now().Add(delay)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return r
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	for len(r.current.data) == 0 {
		if r.current.err != nil {
			return 0, r.current.err
		}
		select {
		case r.current = <-r.chunks:
			time.Sleep(time.Until(r.current.dueAt))
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
	size := copy(buffer, r.current.data)
	r.current.data = r.current.data[size:]
	return size, nil
}
