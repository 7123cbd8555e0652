package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/gateway"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/server"
)

const smallNodeShardCount = 16

// startSmallNode starts a cluster of one node with the lowest memory limit. Each of the harness's clients uses gRPC on one
// connection and queues the calls above its limit on streams, as gRPC's own clients do. Its tests run one at a time,
// because their load would starve the clusters of the others.
func startSmallNode(t *testing.T) *harness {
	node, err := server.Start(server.Config{
		DataDirectory: t.TempDir(), Listen: "127.0.0.1:0", MemoryLimit: server.MinMemoryLimit, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	h := &harness{t: t, endpoints: []string{node.Address()}}
	administrator := admin.Dial(h.endpoints, nil)
	defer administrator.Close()
	require.NoError(t, administrator.Init(t.Context(), 1, smallNodeShardCount))
	require.NoError(t, administrator.WaitUntilReady(t.Context()))

	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	connection, err := (&http.Transport{Protocols: &protocols}).NewClientConn(t.Context(), "http", node.Address())
	require.NoError(t, err)
	h.nodes = slices.Repeat([]api.GatewayClient{api.NewGatewayClient(&http.Client{Transport: connection}, "http://"+node.Address(), connect.WithGRPC())}, 3)
	h.begin() // Its response follows the server's settings.
	return h
}

// repeatWhileUnavailable follows the manual.
func repeatWhileUnavailable(ctx context.Context, call func() error) error {
	for {
		if err := call(); connect.CodeOf(err) != connect.CodeUnavailable || ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestWaitsBlockNoCallOnTheirConnection(t *testing.T) {
	h := startSmallNode(t)
	// The memory limit admits about 1,000 of them. A refusal shows that about as many are in progress.
	const waitCount = 1200
	token, writerTxn, results := h.scan(&api.ScanRequest{Prefix: "{job}/"}).ReadToken, h.begin(), make(chan error, waitCount)
	for range waitCount {
		go func() {
			response, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: []*api.Watch{{Prefix: "{job}/", ChangedAfterRead: token}}})
			if err == nil && !response.Fired {
				err = fmt.Errorf("a Wait has reached its timeout")
			}
			results <- err
		}()
	}
	requireCode(t, connect.CodeUnavailable, <-results)
	require.NoError(t, repeatWhileUnavailable(t.Context(), func() error {
		_, err := h.commit(&api.CommitRequest{Txn: writerTxn, NoReads: true, Mutations: []*api.Mutation{newPut("{job}/1", "")}})
		return err
	}))
	firedCount := 0
	for range waitCount - 1 {
		if err := <-results; err == nil {
			firedCount++
		} else {
			requireCode(t, connect.CodeUnavailable, err)
		}
	}
	require.Greater(t, firedCount, 500)
}

func TestConcurrentLargeCommitsOnOneConnectionFinish(t *testing.T) {
	h := startSmallNode(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	value := strings.Repeat("v", keyspace.MaxValueSize)
	var group errgroup.Group
	for caller := range 40 {
		group.Go(func() error {
			// Overwriting one key gives the request its size, and the shards little to store.
			request := &api.CommitRequest{NoReads: true, LockTtlMs: 10_000, Mutations: slices.Repeat([]*api.Mutation{newPut(fmt.Sprint(caller), value)}, 4)}
			for {
				err := repeatWhileUnavailable(ctx, func() error {
					begun, err := h.nodes[0].Begin(ctx, &api.BeginRequest{})
					request.Txn = begun.GetTxn()
					return err
				})
				if err != nil {
					return err
				}
				err = repeatWhileUnavailable(ctx, func() error { _, err := h.nodes[0].Commit(ctx, request); return err })
				if connect.CodeOf(err) != connect.CodeAborted { // On a slow machine, the snapshot expires first.
					return err
				}
			}
		})
	}
	require.NoError(t, group.Wait())
}

// openUpload sends the headers of a JSON Begin with contentLength, followed by body.
func (h *harness) openUpload(contentLength int, body string) net.Conn {
	socket, err := net.Dial("tcp", h.endpoints[0])
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = socket.Close() })
	_, err = fmt.Fprintf(socket, "POST %sBegin HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		gateway.Path, contentLength, body)
	require.NoError(h.t, err)
	return socket
}

func readErrorCode(t *testing.T, socket net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return getField(t, string(content), "code")
}

func TestOversizedRequestGetsItsCodeAfterItIsSent(t *testing.T) {
	const size = 48 << 20
	require.Equal(t, `"resource_exhausted"`, readErrorCode(t, startSmallNode(t).openUpload(size, strings.Repeat(" ", size))))
}

func TestStalledUploadGetsUnavailable(t *testing.T) {
	h := startSmallNode(t)
	padding := strings.Repeat(" ", 23<<20)
	stalled := h.openUpload(len(padding)+1, padding)
	require.NotEmpty(t, getField(t, h.post("Begin", padding[:1<<20]+"{}"), "txn"))
	require.Equal(t, `"unavailable"`, readErrorCode(t, stalled))
}

func TestRequestWithoutContentLengthIsServed(t *testing.T) {
	h := startSmallNode(t)
	for size, expected := range map[int]string{0: `"txn"`, 1 << 20: `"txn"`, 25 << 20: `"resource_exhausted"`} {
		body := io.NopCloser(strings.NewReader(strings.Repeat(" ", size) + "{}"))
		response, err := http.Post("http://"+h.endpoints[0]+gateway.Path+"Begin", "application/json", body)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(content), expected)
	}
}

func TestLargeHeadersAreRefused(t *testing.T) {
	request, err := http.NewRequest(http.MethodPost, "http://"+startSmallNode(t).endpoints[0]+gateway.Path+"Begin", strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header.Set("Cookie", strings.Repeat("x", 32<<10))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
}

func TestWaitIsChargedForTheBoundsOnEachShard(t *testing.T) {
	watches := slices.Repeat([]*api.Watch{{Prefix: strings.Repeat("w", keyspace.MaxKeySize)}}, 128)
	_, err := startSmallNode(t).nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: watches, TimeoutMs: 1})
	requireCode(t, connect.CodeResourceExhausted, err)
}

func TestErrorMetadataFitsTheDefaultLimitOfClients(t *testing.T) {
	h := startSmallNode(t)
	for _, key := range []string{strings.Repeat("鍵", 341), strings.Repeat("鍵", 2700), strings.Repeat("\x00", keyspace.MaxKeySize)} {
		begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{Primary: key})
		require.NoError(t, err)
		mutation := newPut(key, "")
		mutation.Condition = &api.Mutation_Expected{Expected: "other"}
		for range 2 {
			_, err = h.commit(&api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*api.Mutation{mutation}})
			var failure *connect.Error
			require.ErrorAs(t, err, &failure)
			size := 0
			for name, values := range failure.Meta() {
				size += len(name) + len(values[0]) + 32 // RFC 9113, section 6.5.2.
			}
			require.Greater(t, size, len(failure.Message()))
			require.Less(t, size, 8<<10)
		}
	}
}

func TestConcurrentLargeReadsAndScansReturnAllValues(t *testing.T) {
	h := startSmallNode(t)
	var keys []string
	values := map[string]string{}
	for index := range 48 {
		key := fmt.Sprintf("value/%02d", index)
		keys, values[key] = append(keys, key), strings.Repeat(key, []int{1, 10_000, 50_000}[index%3])
		h.write(newPut(key, values[key]))
	}
	checkEntries := func(expectedKeys []string, entries []*api.Entry) {
		if !slices.EqualFunc(expectedKeys, entries, func(key string, entry *api.Entry) bool {
			return entry.GetKey() == key && entry.GetValue() == values[key]
		}) {
			t.Errorf("%d entries differ from those of %v", len(entries), expectedKeys)
		}
	}
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			var response *api.ReadResponse
			if err := repeatWhileUnavailable(t.Context(), func() (err error) {
				response, err = h.nodes[0].Read(t.Context(), &api.ReadRequest{Keys: keys[:18]})
				return err
			}); err != nil {
				t.Error(err)
			}
			checkEntries(keys[:18], response.GetEntries())
		})
	}
	group.Wait()
	for _, request := range []*api.ScanRequest{{}, {Reverse: true}, {SkipLocked: true}} {
		request.Prefix = "value/"
		var entries []*api.Entry
		for isLast := false; !isLast; isLast = len(request.Cursor) == 0 {
			page := h.scan(request)
			entries, request.Txn, request.Cursor = append(entries, page.Entries...), page.Txn, page.Cursor
		}
		if request.Reverse {
			slices.Reverse(entries)
		}
		checkEntries(keys, entries)
	}
}
