package shard

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/txnstate"
)

// responseBuffer holds the most frequent responses without allocation. A Responder has encoded a
// response when it returns, so each is valid only until the next is built.
type responseBuffer struct {
	response   wire.Response
	status     wire.TxnStatus
	statusBody wire.Response_Status
}

// buildStatus returns a response with record and err, which may be nil.
func (b *responseBuffer) buildStatus(record txnstate.Record, err *wire.Error) *wire.Response {
	b.status = wire.TxnStatus{State: record.State, CommitTs: record.CommitTS, Participants: record.Participants}
	b.statusBody.Status = &b.status
	b.response.Error, b.response.Body = err, &b.statusBody
	return &b.response
}
