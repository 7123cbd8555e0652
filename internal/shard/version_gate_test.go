package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A replica of cluster version 5 stops at a field that it does not know.
func TestLeaderLogsNothingOfVersion6BeforeTheFinalization(t *testing.T) {
	requests := map[string]*wire.Request{
		"import": {Body: &wire.Request_Import{Import: &wire.ImportRequest{Position: &wire.ImportPosition{Term: 1}}}},
	}
	for operation, value := range map[wire.Operation][]byte{
		wire.Operation_PUT: nil, wire.Operation_DELETE: nil, wire.Operation_ADD: make([]byte, keyspace.CounterSize),
	} {
		request := newPrewriteRequest(10, []byte(remoteTag))
		mutation := request.GetPrewrite().Mutations[0]
		mutation.Operation, mutation.Value, mutation.ExpiryMs = operation, value, 1000
		requests["expiry of "+operation.String()] = request
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.applyVersion5()
			commandCount := h.follower.counters.AppliedCommands
			require.NotNil(t, h.callLeader(request).Error)
			require.Equal(t, commandCount, h.follower.counters.AppliedCommands)
		})
	}
}
