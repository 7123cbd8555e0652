package e2e

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/localcluster"
)

func TestLostCommitResponseIsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	_, cli := startCluster(t, localcluster.Config{
		NodeCount: 1,
		Advertise: func(_ int, listenAddress string) (string, error) {
			return startCommitResponseDropper(t, listenAddress), nil
		},
	})
	result := cli.withInput("get a\n"+spreadScript).requireFailure(exitOutcomeUnknown, "primakv resolve", "txn", "--timeout", "3s")
	require.Empty(t, result.stdout)

	id := regexp.MustCompile(`primakv resolve (\S+)'`).FindStringSubmatch(result.stderr)[1]
	require.Contains(t, cli.requireSuccess("resolve", id), "committed")
	require.Equal(t, 26, strings.Count(cli.requireSuccess("scan"), "value"))

	var parsed primakv.TxnID
	require.NoError(t, parsed.UnmarshalText([]byte(id)))
	formatV1 := func(startTS uint64) string {
		return fmt.Sprintf("t1.%d.%s", startTS, base64.RawURLEncoding.EncodeToString(parsed.Primary))
	}
	cli.requireFailure(exitUsage, "damaged", "abort", id[:len(id)-4])
	cli.requireFailure(exitFailure, "no checksum and no record", "abort", formatV1(parsed.StartTS/10))
	cli.requireFailure(exitConflict, "committed", "abort", formatV1(parsed.StartTS))
}

// startCommitResponseDropper returns the address of a proxy to nodeAddress. Once a connection has
// forwarded a commit request, the proxy drops all of its responses.
func startCommitResponseDropper(t *testing.T, nodeAddress string) string {
	listener := listenOnFreePort(t)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxyConnection(client, nodeAddress)
		}
	}()
	return listener.Addr().String()
}

// proxyConnection ignores errors: each one means that a side has closed the connection.
func proxyConnection(client net.Conn, nodeAddress string) {
	defer client.Close()
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	defer node.Close()
	responses := &droppingWriter{destination: client}
	go func() { _, _ = io.Copy(responses, node) }()

	requests := bufio.NewReader(client)
	upgrade, err := http.ReadRequest(requests)
	if err != nil || upgrade.Write(node) != nil {
		return
	}
	const headerSize = 12
	for {
		header, err := requests.Peek(4)
		if err != nil {
			return
		}
		encoded, frame := make([]byte, headerSize+binary.BigEndian.Uint32(header)), &wire.Frame{}
		if _, err := io.ReadFull(requests, encoded); err != nil || frame.UnmarshalVT(encoded[headerSize:]) != nil {
			return
		}
		if slices.ContainsFunc(frame.Requests, func(request *wire.Request) bool { return request.GetCommit() != nil }) {
			responses.isDropping.Store(true)
		}
		if _, err := node.Write(encoded); err != nil {
			return
		}
	}
}

// droppingWriter discards its input once isDropping is set.
type droppingWriter struct {
	destination io.Writer
	isDropping  atomic.Bool
}

func (w *droppingWriter) Write(data []byte) (int, error) {
	if w.isDropping.Load() {
		return len(data), nil
	}
	return w.destination.Write(data)
}
