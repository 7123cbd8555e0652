package transport

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/bufferbudget"
)

func TestSmallFrameOfAClientIsNotReadWithoutMemory(t *testing.T) {
	budget := bufferbudget.NewOrdered(targetFrameSize)
	first := &connection{ctx: t.Context(), smallFrameBudget: budget}
	_, err := first.readBody(bytes.NewReader(make([]byte, targetFrameSize)), targetFrameSize)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	second, source := &connection{ctx: ctx, smallFrameBudget: budget}, bytes.NewReader(make([]byte, targetFrameSize))
	_, err = second.readBody(source, targetFrameSize)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a complete frame keeps its memory while it waits for the handler")
	require.Equal(t, targetFrameSize, source.Len())

	first.releaseSmallFrame()
	third := &connection{ctx: t.Context(), smallFrameBudget: budget}
	_, err = third.readBody(source, targetFrameSize)
	require.NoError(t, err)
}

func TestStalledSmallFrameBlocksNoOtherAndStillCompletes(t *testing.T) {
	budget := bufferbudget.NewOrdered(targetFrameSize)
	source, sink := io.Pipe()
	stalledResult := make(chan error, 1)
	go func() {
		_, err := (&connection{ctx: t.Context(), smallFrameBudget: budget}).readBody(source, targetFrameSize)
		stalledResult <- err
	}()
	_, err := sink.Write([]byte{0}) // It returns once the frame has its memory.
	require.NoError(t, err)

	_, err = (&connection{ctx: t.Context(), smallFrameBudget: budget}).readBody(bytes.NewReader(make([]byte, targetFrameSize)), targetFrameSize)
	require.NoError(t, err)
	_, err = sink.Write(make([]byte, targetFrameSize-1))
	require.NoError(t, err)
	require.NoError(t, receive(t, stalledResult))
}
