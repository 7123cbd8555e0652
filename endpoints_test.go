package primakv_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/testcluster"
)

func TestOpenRefusesEndpointsOfTwoClusters(t *testing.T) {
	var endpoints []string
	for range 2 {
		cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Close()) })
		endpoints = append(endpoints, cluster.Endpoints()[0])
	}
	_, err := primakv.Open(t.Context(), primakv.Config{Endpoints: endpoints})
	require.ErrorIs(t, err, primakv.ErrInvalidArgument)
	require.ErrorContains(t, err, "the endpoints belong to different clusters")
}
