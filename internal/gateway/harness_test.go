package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/gateway"
	"github.com/primakv/primakv/test/testcluster"
)

// harness is an in-process cluster with a client for each node: gRPC, Connect JSON and gRPC again.
type harness struct {
	t         *testing.T
	endpoints []string
	nodes     []api.GatewayClient
}

func startHarness(t *testing.T) *harness {
	t.Parallel()
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	http2Client := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	h := &harness{t: t, endpoints: cluster.Endpoints()}
	h.nodes = []api.GatewayClient{
		api.NewGatewayClient(http2Client, "http://"+h.endpoints[0], connect.WithGRPC()),
		api.NewGatewayClient(http.DefaultClient, "http://"+h.endpoints[1], connect.WithProtoJSON()),
		api.NewGatewayClient(http2Client, "http://"+h.endpoints[2], connect.WithGRPC()),
	}
	return h
}

func (h *harness) begin() string {
	h.t.Helper()
	response, err := h.nodes[0].Begin(h.t.Context(), &api.BeginRequest{})
	require.NoError(h.t, err)
	return response.Txn
}

func (h *harness) commit(request *api.CommitRequest) (*api.Outcome, error) {
	return h.nodes[2].Commit(h.t.Context(), request)
}

func (h *harness) write(mutations ...*api.Mutation) {
	h.t.Helper()
	_, err := h.commit(&api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: mutations})
	require.NoError(h.t, err)
}

func (h *harness) read(txn string, keys ...string) *api.ReadResponse {
	h.t.Helper()
	response, err := h.nodes[1].Read(h.t.Context(), &api.ReadRequest{Txn: txn, Keys: keys, Format: api.Format_INTEGER})
	require.NoError(h.t, err)
	return response
}

func (h *harness) scan(request *api.ScanRequest) *api.ScanResponse {
	h.t.Helper()
	response, err := h.nodes[1].Scan(h.t.Context(), request)
	require.NoError(h.t, err)
	return response
}

func (h *harness) getState(txn string) api.State {
	h.t.Helper()
	outcome, err := h.nodes[1].GetOutcome(h.t.Context(), &api.GetOutcomeRequest{Txn: txn})
	require.NoError(h.t, err)
	return outcome.State
}

// post sends body as curl would, and returns the response's body.
func (h *harness) post(method, body string) string {
	h.t.Helper()
	response, err := http.Post("http://"+h.endpoints[0]+gateway.Path+method, "application/json", strings.NewReader(body))
	require.NoError(h.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	return string(content)
}

func getField(t *testing.T, object, name string) string {
	t.Helper()
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(object), &fields), object)
	return string(fields[name])
}

func requireCode(t *testing.T, expected connect.Code, err error) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, expected, connect.CodeOf(err), "%v", err)
}

func newPut(key, value string) *api.Mutation {
	return &api.Mutation{Key: key, Operation: &api.Mutation_Put{Put: value}}
}

// newAdds returns mutations that span the shards and show whether they were applied twice.
func newAdds(prefix string, delta int64) (keys []string, mutations []*api.Mutation) {
	for index := range 12 {
		keys = append(keys, fmt.Sprintf("%s/%02d", prefix, index))
		mutations = append(mutations, &api.Mutation{Key: keys[index], Operation: &api.Mutation_Add{Add: delta}})
	}
	return keys, mutations
}

func (h *harness) requireCounters(keys []string, expected int64) {
	h.t.Helper()
	for _, entry := range h.read("", keys...).Entries {
		require.Equal(h.t, expected, entry.GetInteger(), entry.GetKey())
	}
}
