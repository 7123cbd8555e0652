package rpc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/internal/wire"
)

// entryDataField is the number of wire.RaftEntry.data.
const entryDataField protowire.Number = 2

// AppendEntryHeader appends the encoding of entry as field of a message, except for the bytes of entry.Data, which
// must follow. This is valid because a protobuf message is the concatenation of its fields, in any order.
func AppendEntryHeader(buffer []byte, field protowire.Number, entry *wire.RaftEntry) []byte {
	fields, err := (&wire.RaftEntry{Term: entry.Term, Type: entry.Type}).MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode entry of term %d: %w", entry.Term, err))
	}
	fields = protowire.AppendVarint(protowire.AppendTag(fields, entryDataField, protowire.BytesType), uint64(len(entry.Data)))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(len(fields)+len(entry.Data)))
	return append(buffer, fields...)
}
