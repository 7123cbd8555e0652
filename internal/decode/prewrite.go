package decode

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/api/wire"
)

// The first tags of wire.PrewriteRequest, in the order of their encoding.
const (
	startTSTag      = 1<<3 | varintType
	primaryTag      = 2<<3 | bytesType
	mutationTag     = 3<<3 | bytesType
	participantsTag = 4<<3 | bytesType
)

// Prewrite is a wire.PrewriteRequest with inline storage for the usual case of one key per shard
// and few participants. Longer lists have allocations of their own, which are never reused.
type Prewrite struct {
	wire.PrewriteRequest
	mutationPointers [1]*wire.Mutation
	mutation         wire.Mutation
	participants     [8]uint32
}

// CopyFrom sets p, which is empty, to source, whose inline storage may then be reused. The two share
// keys, values and longer lists. It omits the conditions, which are not replicated.
func (p *Prewrite) CopyFrom(source *wire.PrewriteRequest) {
	p.PrewriteRequest = wire.PrewriteRequest{
		StartTs: source.StartTs, Primary: source.Primary, Mutations: source.Mutations, Participants: source.Participants,
		Digest: source.Digest, TtlMs: source.TtlMs, TurnTicket: source.TurnTicket, OnePhase: source.OnePhase, FailFast: source.FailFast,
	}
	if len(source.Mutations) == 1 {
		only := source.Mutations[0]
		p.allocateMutations(1)
		p.mutation = wire.Mutation{Operation: only.Operation, Blind: only.Blind, ReadTs: only.ReadTs, Key: only.Key, Value: only.Value}
	}
	if len(source.Participants) <= len(p.participants) {
		p.Participants = append(p.participants[:0], source.Participants...)
	}
}

func (p *Prewrite) allocateMutations(count int) {
	switch {
	case count == 1:
		p.Mutations, p.mutationPointers[0] = p.mutationPointers[:], &p.mutation
	case count > 1:
		mutations := make([]wire.Mutation, count)
		p.Mutations = make([]*wire.Mutation, count)
		for index := range mutations {
			p.Mutations[index] = &mutations[index]
		}
	}
}

// decode requires that p is empty. The generated decoder merges whatever follows the first fields.
func (p *Prewrite) decode(data []byte) error {
	p.StartTs, data = cutVarint(data, startTSTag)
	p.Primary, data, _ = cutField(data, primaryTag)
	p.allocateMutations(countFields(data, mutationTag))
	for _, mutation := range p.Mutations {
		var encoded []byte
		encoded, data, _ = cutField(data, mutationTag)
		if err := mutation.UnmarshalVTUnsafe(encoded); err != nil {
			return err
		}
	}
	if packed, rest, ok := cutField(data, participantsTag); ok && p.decodeParticipants(packed) {
		data = rest
	}
	return p.UnmarshalVTUnsafe(data)
}

// decodeParticipants leaves p.Participants unchanged and returns false if packed is malformed.
func (p *Prewrite) decodeParticipants(packed []byte) bool {
	participants := p.participants[:0]
	for len(packed) > 0 {
		participant, size := protowire.ConsumeVarint(packed)
		if size < 0 {
			return false
		}
		participants, packed = append(participants, uint32(participant)), packed[size:]
	}
	p.Participants = participants
	return true
}
