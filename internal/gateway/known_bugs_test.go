package gateway_test

import (
	"fmt"
	"testing"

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
