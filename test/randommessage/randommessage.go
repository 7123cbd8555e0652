// Package randommessage fills protobuf messages with seeded random fields, for property-based tests of decoders and handlers.
package randommessage

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/primakv/primakv/internal/keyspace"
)

const maxDepth = 5

var (
	boundaryNumbers = []uint64{
		0, 1, 4, 5, 255, 256, 1 << 16, math.MaxInt32, math.MaxInt32 + 1, math.MaxUint32,
		1 << 62, 1<<62 + 1, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64 - 1, math.MaxUint64,
	}
	boundaryKeys = [][]byte{
		nil, {0}, {0xff}, []byte("{"), []byte("{}"), []byte("12345678"),
		bytes.Repeat([]byte{0xff}, keyspace.MaxKeySize), bytes.Repeat([]byte{0xff}, keyspace.MaxKeySize+1), bytes.Repeat([]byte{0xff}, keyspace.MaxKeySize+3),
	}
)

// Generator draws typical values, which pass most checks, and boundary values. Keys and Timestamps must not be empty.
type Generator struct {
	*rand.Rand
	Keys       [][]byte             // The typical values of bytes and strings.
	Timestamps []keyspace.Timestamp // The typical values of the fields whose names denote a timestamp.
}

// Pick returns a random one of values.
func Pick[T any](g *Generator, values ...T) T { return values[g.IntN(len(values))] }

// Fill sets most fields of message to typical values. It leaves a oneof that is set in its case.
func (g *Generator) Fill(message proto.Message) { g.fillMessage(message.ProtoReflect(), 0) }

func (g *Generator) fillMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for _, index := range g.Perm(fields.Len()) {
		field := fields.Get(index)
		if oneof := field.ContainingOneof(); oneof != nil && message.WhichOneof(oneof) != nil {
			continue
		}
		if isRequired := isTimestamp(field) && g.IntN(8) > 0; isRequired || g.IntN(3) > 0 {
			g.setField(message, field, depth, false)
		}
	}
}

// Mutate clears one field of message or of a message in it, sets it to a boundary value, or adds an unknown one.
func (g *Generator) Mutate(message proto.Message) { g.mutateMessage(message.ProtoReflect()) }

func (g *Generator) mutateMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	switch field := fields.Get(g.IntN(fields.Len())); {
	case g.IntN(32) == 0:
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.VarintType), 1))
	case g.IntN(8) == 0:
		message.Clear(field)
	case field.Message() == nil || field.IsMap() || !message.Has(field):
		g.setField(message, field, maxDepth-2, true)
	case field.IsList():
		list := message.Mutable(field).List()
		g.mutateMessage(list.Get(g.IntN(list.Len())).Message())
	default:
		g.mutateMessage(message.Mutable(field).Message())
	}
}

func (g *Generator) setField(message protoreflect.Message, field protoreflect.FieldDescriptor, depth int, isBoundary bool) {
	switch {
	case field.IsMap(), field.Message() != nil && depth >= maxDepth:
	case field.IsList():
		list := message.Mutable(field).List()
		for range 1 + g.IntN(3) {
			if field.Message() != nil {
				g.fillMessage(list.AppendMutable().Message(), depth+1)
			} else {
				list.Append(g.drawScalar(field, isBoundary))
			}
		}
	case field.Message() != nil:
		g.fillMessage(message.Mutable(field).Message(), depth+1)
	default:
		message.Set(field, g.drawScalar(field, isBoundary))
	}
}

func isTimestamp(field protoreflect.FieldDescriptor) bool {
	name := string(field.Name())
	return name == "ts" || strings.HasSuffix(name, "_ts") || strings.HasPrefix(name, "priorit")
}

// DrawKey returns a copy of a typical or a boundary key.
func (g *Generator) DrawKey(isBoundary bool) []byte {
	if isBoundary {
		return bytes.Clone(Pick(g, boundaryKeys...))
	}
	return bytes.Clone(Pick(g, g.Keys...))
}

// DrawTimestamp returns a typical or a boundary timestamp.
func (g *Generator) DrawTimestamp(isBoundary bool) keyspace.Timestamp {
	if isBoundary {
		return Pick(g, boundaryNumbers...)
	}
	return Pick(g, g.Timestamps...)
}

func (g *Generator) drawScalar(field protoreflect.FieldDescriptor, isBoundary bool) protoreflect.Value {
	number := g.Uint64N(4)
	if isBoundary || isTimestamp(field) {
		number = g.DrawTimestamp(isBoundary)
	}
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(isBoundary || number == 0)
	case protoreflect.EnumKind:
		if values := field.Enum().Values(); !isBoundary {
			return protoreflect.ValueOfEnum(values.Get(g.IntN(values.Len())).Number())
		}
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(g.DrawKey(isBoundary))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(strings.ToValidUTF8(string(g.DrawKey(isBoundary)), "?"))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(number))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOfInt32(int32(number))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return protoreflect.ValueOfInt64(int64(number))
	case protoreflect.FloatKind:
		return protoreflect.ValueOfFloat32(float32(number))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64(float64(number))
	default:
		return protoreflect.ValueOfUint64(number)
	}
}
