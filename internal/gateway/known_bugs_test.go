package gateway_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/test/knownbug"
)

func TestCommitThatOmitsAReadTokenIsSerializable(t *testing.T) {
	h := startHarness(t)
	first := h.read("", "a")
	h.read(first.Txn, "b")
	other := h.read("", "c")
	_, err := h.commit(&api.CommitRequest{Txn: other.Txn, ReadTokens: [][]byte{other.ReadToken}, Mutations: []*api.Mutation{newPut("b", "")}})
	require.NoError(t, err)
	var violation error
	if _, err := h.commit(&api.CommitRequest{Txn: first.Txn, ReadTokens: [][]byte{first.ReadToken}, Mutations: []*api.Mutation{newPut("c", "")}}); err == nil {
		violation = fmt.Errorf("txn %s and txn %s have each overwritten a key that the other read", first.Txn, other.Txn)
	}
	knownbug.Expect(t, violation)
}

func TestRepeatedCommitRepeatsItsFailedCondition(t *testing.T) {
	h := startHarness(t)
	mutation := newPut("key", "new")
	mutation.Condition = &api.Mutation_Expected{Expected: "old"}
	request := &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{mutation}}
	_, err := h.commit(request)
	requireCode(t, connect.CodeFailedPrecondition, err)
	var violation error
	if _, err = h.commit(request); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		requireCode(t, connect.CodeAborted, err)
		violation = fmt.Errorf("the repetition got %w, expected failed_precondition", err)
	}
	knownbug.Expect(t, violation)
}
