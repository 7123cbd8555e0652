package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/zeebo/xxh3"
)

// The log is a stream of frames, and a Position is a byte offset in that stream. A frame is a
// little-endian header and a payload:
//
//	position          uint64
//	payload size      uint32, with markerFlag set in a sync marker
//	payload checksum  uint32, CRC-32C
//	header checksum   uint64, XXH3 seeded with the log's salt
//
// The position invalidates the stale frames of a recycled segment. The random salt invalidates
// payload bytes that imitate a frame.
//
// A frame is a record or a sync marker. A marker follows each sync, and its payload is the position
// up to which that sync made the log durable. It tells damaged data from a torn tail.
const (
	headerSize        = 24
	checksummedSize   = 16
	markerFlag        = 1 << 31
	markerPayloadSize = 8

	// MaxRecordSize is the size limit of a record in a FileLog, in bytes.
	MaxRecordSize = 1 << 30
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type frameHeader struct {
	position        Position
	isMarker        bool
	payloadSize     int
	payloadChecksum uint32
}

// describePayload returns the header, without a position, of the concatenation of parts.
func describePayload(parts ...[]byte) frameHeader {
	var header frameHeader
	for _, part := range parts {
		header.payloadSize += len(part)
		header.payloadChecksum = crc32.Update(header.payloadChecksum, castagnoliTable, part)
	}
	return header
}

func (h frameHeader) getFrameSize() int { return headerSize + h.payloadSize }

func (h frameHeader) matchesPayload(payload []byte) bool {
	return crc32.Checksum(payload, castagnoliTable) == h.payloadChecksum
}

// frameCodec encodes and decodes the frames of one log.
type frameCodec struct{ salt uint64 }

func (c frameCodec) appendFrame(buffer []byte, header frameHeader, parts ...[]byte) []byte {
	sizeField := uint32(header.payloadSize)
	if header.isMarker {
		sizeField |= markerFlag
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.position))
	buffer = binary.LittleEndian.AppendUint32(buffer, sizeField)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.payloadChecksum)
	buffer = binary.LittleEndian.AppendUint64(buffer, xxh3.HashSeed(buffer[len(buffer)-checksummedSize:], c.salt))
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func (c frameCodec) appendMarker(buffer []byte, position, durable Position) []byte {
	payload := binary.LittleEndian.AppendUint64(nil, uint64(durable))
	header := describePayload(payload)
	header.position, header.isMarker = position, true
	return c.appendFrame(buffer, header, payload)
}

// decodeHeader reports whether data starts with a valid header for position.
func (c frameCodec) decodeHeader(data []byte, position Position) (frameHeader, bool) {
	if len(data) < headerSize || Position(binary.LittleEndian.Uint64(data)) != position ||
		binary.LittleEndian.Uint64(data[checksummedSize:]) != xxh3.HashSeed(data[:checksummedSize], c.salt) {
		return frameHeader{}, false
	}
	sizeField := binary.LittleEndian.Uint32(data[8:])
	header := frameHeader{
		position:        position,
		isMarker:        sizeField&markerFlag != 0,
		payloadSize:     int(sizeField &^ markerFlag),
		payloadChecksum: binary.LittleEndian.Uint32(data[12:]),
	}
	return header, header.payloadSize <= MaxRecordSize && (!header.isMarker || header.payloadSize == markerPayloadSize)
}

// decodeFrame reports whether data starts with a valid frame for position. The payload aliases data.
func (c frameCodec) decodeFrame(data []byte, position Position) (frameHeader, []byte, bool) {
	header, isValid := c.decodeHeader(data, position)
	if !isValid || len(data) < header.getFrameSize() {
		return frameHeader{}, nil, false
	}
	payload := data[headerSize:header.getFrameSize():header.getFrameSize()]
	return header, payload, header.matchesPayload(payload)
}

// visitRecords visits the records of data, which begins at position start, up to the first invalid
// frame. It returns the position after the valid frames.
func (c frameCodec) visitRecords(data []byte, start Position, visit func(Position, []byte)) Position {
	for position := start; ; {
		header, payload, isValid := c.decodeFrame(data[position-start:], position)
		if !isValid {
			return position
		}
		if !header.isMarker {
			visit(position, payload)
		}
		position += Position(header.getFrameSize())
	}
}

// findDurableEnd returns the highest position that a sync marker in data records as durable, or start.
// It searches past invalid frames.
func (c frameCodec) findDurableEnd(data []byte, start Position) Position {
	durable := start
	for offset := 0; offset < len(data); {
		header, payload, isValid := c.decodeFrame(data[offset:], start+Position(offset))
		if !isValid {
			offset++
			continue
		}
		if header.isMarker {
			durable = max(durable, Position(binary.LittleEndian.Uint64(payload)))
		}
		offset += header.getFrameSize()
	}
	return durable
}
