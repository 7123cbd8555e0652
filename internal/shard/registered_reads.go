package shard

import (
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/readregistry"
	"github.com/primakv/primakv/internal/wire"
)

// handleRegistryRead registers or lists the read tokens of a gateway transaction.
func (l *leader) handleRegistryRead(r request, read *wire.ReadRequest) {
	r.isConfirmed = r.isConfirmed || read.RegisteredToken != nil // The log confirms the leader before a registration is answered.
	if !l.tryStartRead(r, read.Ts, read.Ts) {
		return
	}
	if token := read.RegisteredToken; token != nil {
		l.propose(&wire.ShardCommand{RegisteredRead: &wire.RegisteredRead{StartTs: read.Ts, TokenHash: token.Hash}}, r)
		return
	}
	r.Reply(&wire.Response{Body: &wire.Response_Read{Read: &wire.ReadResponse{RegisteredTokens: l.registeredReads.ListContents(read.Ts)}}})
}

// addRegisteredRead gives every replica the hash of a token, so that any later leader can accept a commit that has
// all of its tokens. Only the proposer has the content, with which it can also complete a commit that omits one.
func (s *Shard) addRegisteredRead(read *wire.RegisteredRead, origin *request) {
	token := readregistry.Token{Hash: read.TokenHash}
	if origin != nil {
		token.Content = origin.Request.GetRead().RegisteredToken.Content
	}
	s.registeredReads.Add(read.StartTs, token)
}

// checkRegisteredReads refuses prewrite, whose transaction is undecided, unless its sender validates every registered read.
// It also applies to a prepared transaction, which any sender of a successful prewrite can commit.
func (l *leader) checkRegisteredReads(prewrite *wire.PrewriteRequest) *wire.Error {
	if prewrite.ReadSetDigest == 0 {
		return nil
	}
	if txn := l.locks.GetTxn(prewrite.StartTs); txn != nil && txn.Prewrite.ReadSetDigest == prewrite.ReadSetDigest {
		return nil // The leader that created the record has checked these reads.
	}
	switch l.registeredReads.Check(prewrite.StartTs, readregistry.Digest(prewrite.ReadSetDigest)) {
	case readregistry.Complete:
		return nil
	case readregistry.Incomplete:
		return rpc.Errorf(wire.ErrorCode_READS_OMITTED, "txn %d has registered other reads", prewrite.StartTs)
	default: // The sender then asks for the abort, and reports the primary's answer.
		return rpc.Errorf(wire.ErrorCode_TXN_ABORTED, "the leader cannot confirm that txn %d has sent all of its read tokens: "+
			"one is missing, or the leader had no memory for them", prewrite.StartTs)
	}
}

func (s *Shard) expireRegisteredReads() {
	if safePoint := s.state.Watermarks().SafePoint; safePoint > 0 {
		s.registeredReads.ExpireThrough(safePoint - 1)
	}
}
