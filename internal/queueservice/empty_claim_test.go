package queueservice_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/queue"
)

func TestClaimFindsTheJobThatAnotherNodeHasJustEnqueued(t *testing.T) {
	h := startHarness(t)
	for index := range 240 {
		request := &api.ClaimRequest{Queue: queueName, Tenant: []string{"", "acme"}[index%2]}
		if index%4 >= 2 {
			request.RequestId = fmt.Sprint(index)
		}
		expected := h.enqueueJobs(&api.NewJob{Id: fmt.Sprint(index), Tenant: "acme"})[0]
		response, err := h.nodes[index%len(h.nodes)].Claim(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, response.Jobs, 1, "claim %d", index)
		require.Equal(t, expected.Id, response.Jobs[0].Id)
	}
}
