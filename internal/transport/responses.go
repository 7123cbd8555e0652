package transport

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/api/wire"
)

// The generated decoder allocates 3 objects for a TxnStatus response and 5 for a read of one key.
// This file supplies those objects from a few slices per frame.

// The tags of wire.Frame, wire.Response and wire.ReadResponse that have a fast path.
const (
	responseTag = byte(responseField)<<3 | byte(protowire.BytesType)
	idTag       = 1<<3 | byte(protowire.VarintType)
	readTag     = 3<<3 | byte(protowire.BytesType)
	statusTag   = 5<<3 | byte(protowire.BytesType)
	valueTag    = 1<<3 | byte(protowire.BytesType)
)

type statusResponse struct {
	response wire.Response
	body     wire.Response_Status
	status   wire.TxnStatus
}

type readResponse struct {
	response wire.Response
	body     wire.Response_Read
	read     wire.ReadResponse
}

// responseCounts is what a frame of responses needs.
type responseCounts struct{ responses, statuses, reads, values int }

// responseStorage holds the objects that are not in use yet.
type responseStorage struct {
	statuses      []statusResponse
	reads         []readResponse
	values        []wire.Value
	valuePointers []*wire.Value
}

// decodeFrame is equivalent to frame.UnmarshalVTUnsafe(data).
func decodeFrame(frame *wire.Frame, data []byte) error {
	counts, hasOnlyResponses := countResponses(data)
	if !hasOnlyResponses {
		return frame.UnmarshalVTUnsafe(data)
	}
	storage := responseStorage{
		make([]statusResponse, counts.statuses), make([]readResponse, counts.reads),
		make([]wire.Value, counts.values), make([]*wire.Value, counts.values),
	}
	frame.Responses = make([]*wire.Response, counts.responses)
	for index := range frame.Responses {
		var encoded []byte
		var err error
		encoded, data, _ = cutField(data, responseTag)
		if frame.Responses[index], err = storage.decodeResponse(encoded); err != nil {
			return err
		}
	}
	return nil
}

func countResponses(frame []byte) (counts responseCounts, hasOnlyResponses bool) {
	for ; len(frame) > 0; counts.responses++ {
		response, rest, ok := cutField(frame, responseTag)
		if !ok {
			return counts, false
		}
		switch _, tag, body := splitResponse(response); tag {
		case statusTag:
			counts.statuses++
		case readTag:
			counts.reads++
			for _, body, ok = cutField(body, valueTag); ok; _, body, ok = cutField(body, valueTag) {
				counts.values++
			}
		}
		frame = rest
	}
	return counts, counts.responses > 0
}

func (s *responseStorage) decodeResponse(encoded []byte) (*wire.Response, error) {
	switch id, tag, body := splitResponse(encoded); tag {
	case statusTag:
		r := &s.statuses[0]
		s.statuses = s.statuses[1:]
		r.response.Id, r.response.Body, r.body.Status = id, &r.body, &r.status
		return &r.response, r.status.UnmarshalVTUnsafe(body)
	case readTag:
		r := &s.reads[0]
		s.reads = s.reads[1:]
		r.response.Id, r.response.Body, r.body.Read = id, &r.body, &r.read
		return &r.response, s.decodeRead(&r.read, body)
	default:
		response := &wire.Response{}
		return response, response.UnmarshalVTUnsafe(encoded)
	}
}

func (s *responseStorage) decodeRead(read *wire.ReadResponse, body []byte) error {
	count := 0
	for value, rest, ok := cutField(body, valueTag); ok; value, rest, ok = cutField(body, valueTag) {
		if err := s.values[count].UnmarshalVTUnsafe(value); err != nil {
			return err
		}
		s.valuePointers[count] = &s.values[count]
		count, body = count+1, rest
	}
	read.Values, s.valuePointers, s.values = s.valuePointers[:count:count], s.valuePointers[count:], s.values[count:]
	return read.UnmarshalVTUnsafe(body) // Empty, unless the sender knows other fields.
}

// splitResponse returns the parts of a response that consists of an ID and one length-delimited
// field, in either order. For any other response, tag is 0.
func splitResponse(response []byte) (id uint64, tag byte, body []byte) {
	hasID := false
	for len(response) > 0 {
		var size int
		switch next := response[0]; {
		case next == idTag && !hasID:
			id, size = protowire.ConsumeVarint(response[1:])
			hasID = true
		case (next == readTag || next == statusTag) && tag == 0:
			body, size = protowire.ConsumeBytes(response[1:])
			tag = next
		}
		if size <= 0 {
			return 0, 0, nil
		}
		response = response[1+size:]
	}
	return id, tag, body
}

// cutField splits off the length-delimited field at the start of data, if it has tag.
func cutField(data []byte, tag byte) (field, rest []byte, ok bool) {
	if len(data) == 0 || data[0] != tag {
		return nil, data, false
	}
	field, size := protowire.ConsumeBytes(data[1:])
	if size < 0 {
		return nil, data, false
	}
	return field, data[1+size:], true
}
