package shard

import (
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/readregistry"
	"github.com/primakv/primakv/internal/wire"
)

// handleRegistryRead registers or lists the read tokens of a gateway transaction.
//
// The lease must cover read.Ts. A deposed leader therefore registers nothing above the end of the earlier
// terms' leases, which is the floor of its successor's registry.
func (l *leader) handleRegistryRead(r request, read *wire.ReadRequest) {
	if !l.tryStartRead(r, read.Ts, read.Ts) {
		return
	}
	response := new(wire.ReadResponse)
	if token := read.RegisteredToken; token != nil {
		l.registeredReads.Add(read.Ts, readregistry.Token{Hash: token.Hash, Content: token.Content})
	} else {
		response.RegisteredTokens = l.registeredReads.ListContents(read.Ts)
	}
	r.Reply(&wire.Response{Body: &wire.Response_Read{Read: response}})
}

// checkRegisteredReads refuses prewrite, whose transaction is undecided, unless its sender validates every registered read.
// It also applies to a prepared transaction, which any sender of a successful prewrite can commit.
func (l *leader) checkRegisteredReads(prewrite *wire.PrewriteRequest) *wire.Error {
	if prewrite.ReadSetDigest == 0 {
		return nil
	}
	if txn := l.locks.getTxn(prewrite.StartTs); txn != nil && txn.prewrite.ReadSetDigest == prewrite.ReadSetDigest {
		return nil // The leader that created the record has checked these reads.
	}
	switch l.registeredReads.Check(prewrite.StartTs, readregistry.Digest(prewrite.ReadSetDigest)) {
	case readregistry.Complete:
		return nil
	case readregistry.Incomplete:
		return rpc.Errorf(wire.ErrorCode_READS_OMITTED, "txn %d has registered other reads", prewrite.StartTs)
	default: // The sender then asks for the abort, and reports the primary's answer.
		return rpc.Errorf(wire.ErrorCode_TXN_ABORTED, "the leader cannot confirm that txn %d has sent all of its read tokens: "+
			"the transaction precedes a leader change, or the leader had no memory for them", prewrite.StartTs)
	}
}
