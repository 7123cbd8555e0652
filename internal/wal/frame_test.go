package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzDecode checks that arbitrary input never panics, and that whatever decodes as a frame or a
// manifest is exactly what the encoder writes.
func FuzzDecode(f *testing.F) {
	codec := frameCodec{salt: 42}
	header := describePayload([]byte("record"))
	header.position = firstPosition
	frames := codec.appendFrame(nil, header, []byte("record"))
	end := firstPosition + Position(len(frames))
	f.Add(codec.appendMarker(frames, end, end))
	f.Add(manifest{salt: 1, firstStart: 2, lastStart: 3, durable: 4}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		codec.findDurableEnd(data, firstPosition)
		end := codec.visitRecords(data, firstPosition, func(position Position, record []byte) {
			header := describePayload(record)
			header.position = position
			require.Equal(t, codec.appendFrame(nil, header, record), data[position-firstPosition:][:header.getFrameSize()])
		})
		require.LessOrEqual(t, int(end-firstPosition), len(data))
		if decoded, err := decodeManifest(data); err == nil {
			require.Equal(t, decoded.encode(), data)
		}
	})
}

func TestFrameIsInvalidAfterAnyChange(t *testing.T) {
	codec := frameCodec{salt: 42}
	frame := codec.appendMarker(nil, 100, 90)
	isValid := func(codec frameCodec, data []byte, position Position) bool {
		_, _, isValid := codec.decodeFrame(data, position)
		return isValid
	}
	require.True(t, isValid(codec, frame, 100))
	require.False(t, isValid(codec, frame, 101), "stale position")
	require.False(t, isValid(frameCodec{salt: 43}, frame, 100), "another log")
	for bit := range 8 * len(frame) {
		require.False(t, isValid(codec, frame[:bit/8], 100), "truncation to %d bytes", bit/8)
		frame[bit/8] ^= 1 << (bit % 8)
		require.False(t, isValid(codec, frame, 100), "bit %d", bit)
		frame[bit/8] ^= 1 << (bit % 8)
	}
}
