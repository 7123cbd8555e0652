package gateway_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
)

func TestRepeatedCommitRepeatsItsFailedCondition(t *testing.T) {
	h := startHarness(t)
	mutation := newPut("key", "new")
	mutation.Condition = &api.Mutation_Expected{Expected: "old"}
	request := &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{mutation}}
	requireFailedCondition := func() {
		t.Helper()
		_, err := h.commit(request)
		requireCode(t, connect.CodeFailedPrecondition, err)
		failure, _ := errors.AsType[*connect.Error](err)
		require.Equal(t, connect.EncodeBinaryHeader([]byte("key")), failure.Meta().Get("primakv-condition-key-bin"))
	}
	requireFailedCondition()
	requireFailedCondition()
	h.write(newPut("key", "old"))
	requireFailedCondition()

	// The reason belongs to the first request's mutations.
	_, err := h.commit(&api.CommitRequest{Txn: request.Txn, NoReads: true, Mutations: []*api.Mutation{newPut("key", "other")}})
	requireCode(t, connect.CodeAborted, err)
}

func TestRepeatedCommitRepeatsItsFailedAdd(t *testing.T) {
	h := startHarness(t)
	keys, mutations := newAdds("counter", 1)
	h.write(newPut(keys[0], "text"))
	request := &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: mutations}
	for range 2 {
		_, err := h.commit(request)
		requireCode(t, connect.CodeFailedPrecondition, err)
		require.ErrorContains(t, err, "not an 8-byte integer")
	}
}

func TestConditionThatFailsOnAnEarlierMutationChangesNothing(t *testing.T) {
	h := startHarness(t)
	conditional := newPut("key", "second")
	conditional.Condition = &api.Mutation_Expected{Expected: "other"}
	request := &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{newPut("key", "first"), conditional}}
	for range 2 {
		_, err := h.commit(request)
		requireCode(t, connect.CodeFailedPrecondition, err)
		require.Equal(t, api.State_PENDING, h.getState(request.Txn))
		require.NotEqual(t, "first", h.read("", "key").Entries[0].GetValue())
		h.write(newPut("key", "other"))
	}
}
