package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func encodeAndReadFrame(t *testing.T, frame *wire.Frame) error {
	encoded, err := frame.MarshalVT()
	require.NoError(t, err)
	_, err = new(connection).readFrame(bytes.NewReader(addHeader(encoded...)))
	return err
}

func TestFrameWithTooManyMessagesIsRefused(t *testing.T) {
	for _, frame := range []*wire.Frame{
		{RaftMessages: slices.Repeat([]*wire.RaftMessage{{}}, maxMessageCount+1)},
		{RaftMessages: []*wire.RaftMessage{{Entries: slices.Repeat([]*wire.RaftEntry{{}}, maxMessageCount)}}},
	} {
		err := encodeAndReadFrame(t, frame)
		require.ErrorIs(t, err, errProtocol)
		require.ErrorContains(t, err, "it has 1048577 messages")
	}
}

func TestLargestPrewriteIsWithinTheMessageLimit(t *testing.T) {
	mutation := &wire.Mutation{Key: []byte("key"), Value: make([]byte, keyspace.MaxTxnSize/keyspace.MaxTxnKeys)}
	prewrite := &wire.PrewriteRequest{Mutations: slices.Repeat([]*wire.Mutation{mutation}, keyspace.MaxTxnKeys)}
	require.NoError(t, encodeAndReadFrame(t, &wire.Frame{Requests: []*wire.Request{{Body: &wire.Request_Prewrite{Prewrite: prewrite}}}}))
}

func TestNoWireTypeContainsItself(t *testing.T) {
	var visit func(descriptor protoreflect.MessageDescriptor, ancestors []protoreflect.FullName)
	visit = func(descriptor protoreflect.MessageDescriptor, ancestors []protoreflect.FullName) {
		require.NotContains(t, ancestors, descriptor.FullName())
		for index := range descriptor.Fields().Len() {
			if nested := descriptor.Fields().Get(index).Message(); nested != nil {
				visit(nested, append(ancestors, descriptor.FullName()))
			}
		}
	}
	visit((*wire.Frame)(nil).ProtoReflect().Descriptor(), nil)
}

func TestFrameWithTooManyListElementsIsRefused(t *testing.T) {
	for _, request := range []*wire.Request{
		{Body: &wire.Request_Read{Read: &wire.ReadRequest{Keys: make([][]byte, maxMessageCount)}}},
		{Body: &wire.Request_Heartbeat{Heartbeat: &wire.HeartbeatRequest{StartTs: make([]uint64, maxMessageCount*packedBytesPerMessage)}}},
	} {
		require.ErrorIs(t, encodeAndReadFrame(t, &wire.Frame{Requests: []*wire.Request{request}}), errProtocol)
	}
}
