package primakv_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/caller"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/wire"
)

const wireTxnDigest = 7

// wireTxn is a transaction that a wire client coordinates. It puts "value" at two keys on different shards.
type wireTxn struct {
	fixture
	cluster *caller.Caller
	startTS keyspace.Timestamp
	keys    [][]byte // In the order of shards. The first is the primary.
	shards  []keyspace.GroupID
}

func newWireTxn(t *testing.T) wireTxn {
	w := wireTxn{fixture: newFixture(t), cluster: caller.Dial(endpoints, nil)}
	t.Cleanup(w.cluster.Close)
	keys := w.makeKeys(20)
	slices.SortFunc(keys, func(a, b []byte) int { return int(locateKey(a)) - int(locateKey(b)) })
	w.keys = [][]byte{keys[0], keys[len(keys)-1]}
	w.shards = []keyspace.GroupID{locateKey(w.keys[0]), locateKey(w.keys[1])}
	require.NotEqual(t, w.shards[0], w.shards[1])
	w.startTS = w.getTimestamp()
	return w
}

func (w wireTxn) getTimestamp() keyspace.Timestamp {
	txn := w.begin()
	require.NoError(w, txn.Rollback(w.ctx))
	return txn.ID().StartTS
}

func (w wireTxn) callShard(index int, request *wire.Request) *wire.Response {
	request.Group = w.shards[index]
	response, err := w.cluster.CallLeader(w.ctx, request, testTimeout)
	require.NoError(w, err)
	return response
}

func (w wireTxn) sendPrewrite(index int, participants []keyspace.GroupID) *wire.TxnStatus {
	response := w.callShard(index, &wire.Request{Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: w.startTS, Primary: w.keys[0], Mutations: []*wire.Mutation{{Key: w.keys[index], Value: []byte("value")}},
		Participants: participants, Digest: wireTxnDigest, TtlMs: uint32(primakv.MaxLockTTL.Milliseconds()),
	}}})
	require.Nil(w, response.Error)
	return response.GetStatus()
}

func (w wireTxn) sendCommit(commitTS keyspace.Timestamp, prewritten ...*wire.TxnStatus) *wire.TxnStatus {
	commit := &wire.CommitRequest{StartTs: w.startTS, Primary: w.keys[0], CommitTs: commitTS}
	for _, status := range prewritten {
		commit.PrewriteProofs = proof.Prewrite{MinCommitTS: status.MinCommitTs, Code: status.PrewriteCode}.AppendTo(commit.PrewriteProofs)
	}
	return w.callShard(0, &wire.Request{Body: &wire.Request_Commit{Commit: commit}}).GetStatus()
}

func (w wireTxn) finalizeSecondary(finalize *wire.FinalizeRequest) *wire.Error {
	finalize.StartTs, finalize.Primary = w.startTS, w.keys[0]
	return w.callShard(1, &wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}).Error
}

func TestWireClientCannotCommitAnIncompletePrewrite(t *testing.T) {
	w := newWireTxn(t)
	require.Equal(t, wire.TxnState_ABORTED, w.sendCommit(w.sendPrewrite(0, w.shards).MinCommitTs).GetState())
	w.expectValues(w.keys, nil)
}

func TestWireClientCannotCommitWithTheProofOfAnotherShard(t *testing.T) {
	w := newWireTxn(t)
	primary := w.sendPrewrite(0, w.shards)
	require.Equal(t, wire.TxnState_ABORTED, w.sendCommit(w.getTimestamp(), primary, primary).GetState())
	w.expectValues(w.keys, nil)
}

func TestWireClientCannotCommitBelowABound(t *testing.T) {
	for index, name := range []string{"primary", "secondary"} {
		for _, proofs := range []string{"absent", "original", "altered"} {
			t.Run(name+"/"+proofs, func(t *testing.T) {
				w := newWireTxn(t)
				commitTS := w.getTimestamp()
				prewritten := make([]*wire.TxnStatus, 2)
				prewritten[1-index] = w.sendPrewrite(1-index, w.shards)
				commitTS = max(commitTS, prewritten[1-index].MinCommitTs)
				w.expectValues(w.keys[index:index+1], nil)
				prewritten[index] = w.sendPrewrite(index, w.shards)
				require.Less(t, commitTS, prewritten[index].MinCommitTs)
				switch proofs {
				case "absent":
					prewritten = nil
				case "altered":
					prewritten[index].MinCommitTs = commitTS
				}
				require.Equal(t, wire.TxnState_ABORTED, w.sendCommit(commitTS, prewritten...).GetState())
				w.expectValues(w.keys, nil)
			})
		}
	}
}

func TestWireClientCommitsWithoutProofs(t *testing.T) {
	w := newWireTxn(t)
	commitTS := max(w.sendPrewrite(0, w.shards).MinCommitTs, w.sendPrewrite(1, w.shards).MinCommitTs)
	require.Equal(t, wire.TxnState_COMMITTED, w.sendCommit(commitTS).GetState())
	w.expectValues(w.keys, []byte("value"))
}

func TestWireClientCannotAddAParticipantAfterTheCommit(t *testing.T) {
	w := newWireTxn(t)
	primary := w.sendPrewrite(0, w.shards[:1])
	decided := w.sendCommit(primary.MinCommitTs, primary)
	require.Equal(t, wire.TxnState_COMMITTED, decided.GetState())
	w.expectValues(w.keys[1:], nil)
	w.sendPrewrite(1, w.shards)
	failure := w.finalizeSecondary(&wire.FinalizeRequest{State: decided.State, CommitTs: decided.CommitTs, DecisionProof: decided.DecisionProof})
	w.expectValues(w.keys[1:], nil)
	require.NotNil(t, failure)
}

func TestWireClientCannotAbortASecondaryWithoutThePrimary(t *testing.T) {
	w := newWireTxn(t)
	primary, secondary := w.sendPrewrite(0, w.shards), w.sendPrewrite(1, w.shards)
	// In wire protocol 3, the transaction's digest in field 6 replaced the decision of the primary.
	finalize := &wire.FinalizeRequest{State: wire.TxnState_ABORTED}
	finalize.ProtoReflect().SetUnknown(protowire.AppendFixed64(protowire.AppendTag(nil, 6, protowire.Fixed64Type), wireTxnDigest))
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, w.finalizeSecondary(finalize).GetCode())
	require.Equal(t, wire.TxnState_COMMITTED, w.sendCommit(w.getTimestamp(), primary, secondary).GetState())
	w.expectValues(w.keys, []byte("value"))
}
