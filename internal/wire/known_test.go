package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// storedMessages are the roots of all that a node replicates or stores as protobuf.
var storedMessages = []proto.Message{new(ShardEntry), new(ShardState), new(MetadataState), new(NodeIdentity), new(ReplicaState), new(LogRecord)}

func encodeVarintField(number protowire.Number) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1)
}

// listUnknownVariants returns, by path, a message of the type of empty for each position of an unknown field or enum value.
func listUnknownVariants(empty protoreflect.Message) map[string]protoreflect.Message {
	variants := map[string]protoreflect.Message{"": empty.New()}
	variants[""].SetUnknown(encodeVarintField(999))
	fields := empty.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		addVariant := func(path string, value protoreflect.Value) {
			variant := empty.New()
			if variants[string(field.Name())+"."+path] = variant; field.IsList() {
				variant.Mutable(field).List().Append(value)
			} else {
				variant.Set(field, value)
			}
		}
		switch {
		case field.Enum() != nil:
			addVariant("", protoreflect.ValueOfEnum(999))
		case field.Message() != nil:
			element := empty.NewField(field)
			if field.IsList() {
				element = element.List().NewElement()
			}
			for path, variant := range listUnknownVariants(element.Message()) {
				addVariant(path, protoreflect.ValueOfMessage(variant))
			}
		}
	}
	return variants
}

func TestUnknownContentIsFoundAtEveryPosition(t *testing.T) {
	for _, root := range storedMessages {
		for path, variant := range listUnknownVariants(root.ProtoReflect()) {
			data, err := proto.Marshal(variant.Interface())
			require.NoError(t, err)
			require.ErrorIs(t, DecodeKnown(variant.New().Interface().(Decodable), data), ErrUnsupportedFormat, "%T.%s", root, path)
		}
	}
	for path, variant := range listUnknownVariants(new(ShardCommand).ProtoReflect()) {
		command := variant.Interface().(*ShardCommand)
		if command.Finalize != nil && command.Finalize.State == TxnState_NONE {
			command.Finalize.State = TxnState_COMMITTED // NONE would bypass isKnown.
		}
		_, err := command.CheckCommand()
		require.ErrorIs(t, err, ErrUnsupportedFormat, "an isKnown method misses ShardCommand.%s", path)
	}
}

func TestEveryLoggedRequestBodyIsChecked(t *testing.T) {
	isLogged := map[protoreflect.MessageDescriptor]bool{}
	for _, entry := range []proto.Message{new(ShardCommand), new(MetadataState)} {
		fields := entry.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			isLogged[fields.Get(index).Message()] = true
		}
	}
	checkedCount := 0
	for path, variant := range listUnknownVariants(new(Request).ProtoReflect()) {
		if body := variant.WhichOneof(variant.Descriptor().Oneofs().ByName("body")); body != nil && isLogged[body.Message()] {
			require.ErrorIs(t, variant.Interface().(*Request).CheckLoggedBody(), ErrUnsupportedFormat, "CheckLoggedBody misses Request.%s", path)
			checkedCount++
		}
	}
	require.Positive(t, checkedCount)
}

func TestReservedFieldIsAccepted(t *testing.T) {
	const reservedNumber = 30
	require.NoError(t, DecodeKnown(new(MetadataState), encodeVarintField(reservedNumber)))
	require.ErrorContains(t, DecodeKnown(new(MetadataState), append(encodeVarintField(reservedNumber), encodeVarintField(999)...)), "unknown field 999")
}

func BenchmarkCheckCommand(b *testing.B) {
	command := &ShardCommand{Prewrite: &PrewriteRequest{Mutations: []*Mutation{{}, {}}}}
	for b.Loop() {
		if _, err := command.CheckCommand(); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCheckLogRecord(b *testing.B) {
	record := &LogRecord{FormatVersion: 1, Space: 2, Term: 3, Commit: 4, FirstIndex: 5, Entries: []*RaftEntry{{Term: 3, Data: []byte{1}}}}
	for b.Loop() {
		if err := CheckKnown(record); err != nil {
			b.Fatal(err)
		}
	}
}
