package partition

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/primakv/primakv/api/wire"
)

// frameHeaderSize is the size of a transport frame's header, which starts with the size of the payload.
const frameHeaderSize = 12

// frameReader passes each frame of source to onFrame before Read returns any byte of that frame.
type frameReader struct {
	source  io.Reader
	onFrame func(*wire.Frame)
	pending bytes.Buffer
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
	if _, err := io.CopyN(&r.pending, r.source, frameHeaderSize); err != nil {
		return err
	}
	if _, err := io.CopyN(&r.pending, r.source, int64(binary.BigEndian.Uint32(r.pending.Bytes()))); err != nil {
		return err
	}
	frame := &wire.Frame{}
	if err := frame.UnmarshalVT(r.pending.Bytes()[frameHeaderSize:]); err != nil {
		return err
	}
	r.onFrame(frame)
	return nil
}
