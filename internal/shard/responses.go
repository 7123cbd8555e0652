package shard

import (
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/shard/freelist"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// These bound the memory that an idle leader keeps for read responses.
const (
	maxFreeValueCount = 8
	maxFreeValueSize  = 16 << 10
)

// responseBuffer holds the most frequent responses without allocation. A Responder has encoded a
// response when it returns, so each is valid only until the next is built.
type responseBuffer struct {
	response    wire.Response
	status      wire.TxnStatus
	statusBody  wire.Response_Status
	read        wire.ReadResponse
	readBody    wire.Response_Read
	validity    wire.Validity
	proofBuffer [proof.TimestampProofSize]byte
	freeValues  []*wire.Value // Each keeps the capacity of its Value.
}

// buildStatus returns a response with record and err, which may be nil.
func (b *responseBuffer) buildStatus(record txnstate.Record, err *wire.Error) *wire.Response {
	b.status = wire.TxnStatus{State: record.State, CommitTs: record.CommitTS, Participants: record.Participants, AbortReason: record.AbortReason}
	b.statusBody.Status = &b.status
	b.response.Error, b.response.Body, b.response.TimestampProof = err, &b.statusBody, nil
	return &b.response
}

// addValue appends an empty value to the next read response.
func (b *responseBuffer) addValue() *wire.Value {
	value := freelist.Take(&b.freeValues)
	b.read.Values = append(b.read.Values, value)
	return value
}

// buildRead returns a response with the values since the last clearValues.
func (b *responseBuffer) buildRead(validity *wire.Validity, lockDigest uint64) *wire.Response {
	b.readBody.Read, b.read.Validity, b.read.LockDigest = &b.read, validity, lockDigest
	b.response.Error, b.response.Body, b.response.TimestampProof = nil, &b.readBody, nil
	return &b.response
}

func (b *responseBuffer) clearValues() {
	for _, value := range b.read.Values {
		if cap(value.Value) <= maxFreeValueSize && len(b.freeValues) < maxFreeValueCount {
			*value = wire.Value{Value: value.Value[:0]}
			b.freeValues = append(b.freeValues, value)
		}
	}
	clear(b.read.Values)
	b.read.Values = b.read.Values[:0]
}
