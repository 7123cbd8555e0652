package gateway

import (
	"encoding/binary"
	"unicode/utf8"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/keyspace"
)

// selectBytes returns the one that is set of the fields name and name_bytes, or nil.
func selectBytes(name, text string, data []byte) ([]byte, error) {
	switch {
	case text != "" && len(data) > 0:
		return nil, newArgumentError("both %s and %s_bytes are set", name, name)
	case text != "":
		return []byte(text), nil
	case len(data) > 0:
		return data, nil
	}
	return nil, nil
}

// newEntry leaves the value unset if it is nil.
func newEntry(format api.Format, key, value []byte) *api.Entry {
	entry := &api.Entry{}
	if isText(format, key) {
		entry.KeyFormat = &api.Entry_Key{Key: string(key)}
	} else {
		entry.KeyFormat = &api.Entry_KeyBytes{KeyBytes: key}
	}
	switch {
	case value == nil:
	case format == api.Format_INTEGER && len(value) == keyspace.CounterSize:
		entry.ValueFormat = &api.Entry_Integer{Integer: int64(binary.LittleEndian.Uint64(value))}
	case isText(format, value):
		entry.ValueFormat = &api.Entry_Value{Value: string(value)}
	default:
		entry.ValueFormat = &api.Entry_ValueBytes{ValueBytes: value}
	}
	return entry
}

func isText(format api.Format, data []byte) bool {
	return format != api.Format_BYTES && utf8.Valid(data)
}
