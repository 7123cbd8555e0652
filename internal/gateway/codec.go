package gateway

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/internal/keyspace"
)

// maxElementCount bounds the elements of a request. It is checked before decoding, because an
// element of 2 bytes can decode to 100. A mutation in JSON counts as 2.
const maxElementCount = 4 * keyspace.MaxTxnKeys

func checkElementCount(count int) error {
	if count > maxElementCount {
		return fmt.Errorf("request has %d fields and list elements, the limit is %d", count, maxElementCount)
	}
	return nil
}

// binaryCodec implements connect.Codec for the protobuf wire format.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	if err := checkElementCount(countFields(data)); err != nil {
		return err
	}
	return proto.Unmarshal(data, message.(proto.Message))
}

// countFields returns the number of top-level fields that precede any malformed one.
func countFields(message []byte) (count int) {
	for ; ; count++ {
		_, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return count
		}
		message = message[size:]
	}
}

// jsonCodec implements connect.Codec. Unlike Connect's default, it refuses unknown fields: a
// misspelled "readTokens" would otherwise commit without validation. It ignores a byte order mark.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if err := checkElementCount(countSeparators(data)); err != nil {
		return err
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return errors.New(shortenMessage(err.Error())) // It may quote a field of any size.
	}
	if bytes.Contains(data, []byte("null")) {
		return checkNullFields(data, message.(proto.Message))
	}
	return nil
}

// countSeparators returns the number of commas outside the strings of a JSON text.
func countSeparators(text []byte) (count int) {
	isInString := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case character == ',' && !isInString:
			count++
		}
	}
	return count
}
