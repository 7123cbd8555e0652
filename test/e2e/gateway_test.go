package e2e

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/security"
)

func TestGatewayRequiresCertificateUnderMutualTLS(t *testing.T) {
	t.Parallel()
	directory, cli := t.TempDir(), newCLI(t)
	cli.requireSuccess("cert", "ca", "--cert-dir", directory)
	cli.requireSuccess("cert", "node", "--cert-dir", directory, "127.0.0.1")
	cli.requireSuccess("cert", "client", "--cert-dir", directory)
	run := startLocal(t, t.TempDir(), "--cert-dir", directory)
	tlsConfig, err := security.LoadRoleConfig(directory, security.RoleClient)
	require.NoError(t, err)
	newClient := func(index int, tlsConfig *tls.Config, isHTTP2 bool, option connect.ClientOption) gateway.GatewayClient {
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: isHTTP2}}
		return gateway.NewGatewayClient(httpClient, "https://"+run.endpoints[index], option)
	}

	begun, err := newClient(0, tlsConfig, false, connect.WithProtoJSON()).Begin(newContext(t), &gateway.BeginRequest{})
	require.NoError(t, err)
	commit := &gateway.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*gateway.Mutation{{Key: "key", Operation: &gateway.Mutation_Put{Put: "value"}}}}
	_, err = newClient(1, &tls.Config{RootCAs: tlsConfig.RootCAs}, false, connect.WithProtoJSON()).Commit(newContext(t), commit)
	require.Error(t, err)
	run.cli.requireFailure(exitNotFound, "key", "get", "key", "--cert-dir", directory)
	_, err = newClient(1, tlsConfig, true, connect.WithGRPC()).Commit(newContext(t), commit)
	require.NoError(t, err)
	require.Equal(t, "value", run.cli.requireSuccess("get", "key", "--cert-dir", directory))
}

func TestListenerRefusesOtherSitesPages(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 1})
	getStatusCode := func(modify func(*http.Request)) int {
		request, err := http.NewRequest(http.MethodPost, "http://"+cluster.Endpoints()[0]+gateway.GatewayBeginProcedure, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		modify(request)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, getStatusCode(func(*http.Request) {}))
	require.Equal(t, http.StatusForbidden, getStatusCode(func(request *http.Request) { request.Header.Set("Origin", "https://other.test") }))
	require.Equal(t, http.StatusForbidden, getStatusCode(func(request *http.Request) { request.Host = "rebound.test" }))
}
