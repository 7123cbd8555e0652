package transport

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxMessageCount bounds the memory of a decoded frame. It counts the messages at every depth,
	// each of which decodes into about 100 to 250 bytes, and is 10 times keyspace.MaxTxnKeys. An element
	// of any other list, such as a key, counts as a message.
	maxMessageCount = 1 << 20
	// minMessageSize is the tag and the length of an empty message.
	minMessageSize = 2
	// packedBytesPerMessage is the length of a packed list that counts as a message. Each byte may decode into 8.
	packedBytesPerMessage = 16
)

// checkMessageCount examines only the rare frames that are large enough to exceed maxMessageCount.
func checkMessageCount(frame []byte) error {
	if len(frame) <= maxMessageCount*minMessageSize {
		return nil
	}
	count, err := countMessages(frame, (*wire.Frame)(nil).ProtoReflect().Descriptor())
	if err == nil && count > maxMessageCount {
		return fmt.Errorf("it has %d messages, the limit is %d", count, maxMessageCount)
	}
	return err
}

// countMessages returns the number of messages nested in data. No wire type contains itself, so the
// depth of the recursion is bounded.
func countMessages(data []byte, descriptor protoreflect.MessageDescriptor) (int, error) {
	count := 0
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return 0, protowire.ParseError(size)
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case field.IsPacked() && wireType == protowire.BytesType:
			count += 1 + size/packedBytesPerMessage
		case field.IsList() && field.Message() == nil:
			count++
		case wireType == protowire.BytesType && field.Message() != nil:
			_, _, tagSize := protowire.ConsumeTag(data)
			body, _ := protowire.ConsumeBytes(data[tagSize:])
			nestedCount, err := countMessages(body, field.Message())
			if err != nil {
				return 0, err
			}
			count += 1 + nestedCount
		}
		data = data[size:]
	}
	return count, nil
}
