package partition

import (
	"bytes"
	"io"

	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// frameReader passes each frame of source to onFrame before Read returns any byte of that frame, or of its
// last fragment.
type frameReader struct {
	source      io.Reader
	onFrame     func(*wire.Frame)
	pending     bytes.Buffer
	decodeFrame func(io.Reader) (*wire.Frame, error) // Nil until the first Read.
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	if r.pending.Len() == 0 {
		if err := r.readFrame(); err != nil {
			return 0, err
		}
	}
	return r.pending.Read(buffer)
}

func (r *frameReader) readFrame() error {
	if r.decodeFrame == nil {
		r.decodeFrame = transport.NewFrameDecoder()
	}
	frame, err := r.decodeFrame(io.TeeReader(r.source, &r.pending))
	if err != nil {
		return err
	}
	r.onFrame(frame)
	return nil
}
