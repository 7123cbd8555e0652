package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/gateway"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

var connectionInterferences = []interference{
	{name: "discarded-connections", usesProxies: true, apply: applyToVictim(discardConnections)},
	{name: "all-discarded-connections", usesProxies: true, apply: discardAllConnections},
	{name: "dropped-syns", apply: connectPastDroppedSYNs},
	{name: "slow-lookup", apply: connectWithSlowLookups},
	{name: "incomplete-frames", serverArguments: smallMemoryArguments, apply: applyToVictim(sendIncompleteFrames)},
	{name: "stalled-uploads", serverArguments: smallMemoryArguments, apply: applyToVictim(stallUploads)},
	{name: "reconnection-storm", apply: applyToVictim(restartUnderDials)},
}

const smallMemoryLimitMiB = 512

var smallMemoryArguments = []string{fmt.Sprintf("--memory-limit=%dMiB", smallMemoryLimitMiB)}

// scaleCount returns fullCount, or a small part of it in a quick run.
func (r *run) scaleCount(fullCount int) int {
	if r.IsQuick {
		return fullCount / 20
	}
	return fullCount
}

func discardConnections(ctx context.Context, r *run, victim int) error {
	r.network.DiscardOpenConnections(r.Endpoints[victim])
	<-ctx.Done()
	return nil
}

func discardAllConnections(ctx context.Context, r *run) error {
	for _, endpoint := range r.Endpoints {
		r.network.DiscardOpenConnections(endpoint)
	}
	<-ctx.Done()
	return nil
}

// sendIncompleteFrames sends all but the end of a frame of the maximum size on each of 40 connections.
func sendIncompleteFrames(ctx context.Context, r *run, victim int) error {
	incomplete := make([]byte, transport.MaxFrameSize)
	binary.BigEndian.PutUint32(incomplete, transport.MaxFrameSize)
	for range r.scaleCount(40) {
		socket, err := openTransportSocket(ctx, r.Endpoints[victim])
		if err != nil {
			return err
		}
		defer socket.Close()
		go func() { _, _ = socket.Write(incomplete) }() // The node may close the connection.
	}
	<-ctx.Done()
	return r.checkPeakMemory(smallMemoryLimitMiB)
}

func openTransportSocket(ctx context.Context, address string) (io.WriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+transport.Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = transport.NewUpgradeHeader("")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if socket, ok := response.Body.(io.WriteCloser); ok {
		return socket, nil
	}
	return nil, errors.Join(fmt.Errorf("%s refused the upgrade with status %s", address, response.Status), response.Body.Close())
}

// stallUploads begins 4,096 gateway requests without completing them, and requires that others succeed.
func stallUploads(ctx context.Context, r *run, victim int) error {
	address := r.Endpoints[victim]
	for range r.scaleCount(4096) {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer socket.Close()
		const format = "POST %sBegin HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{"
		if _, err := fmt.Fprintf(socket, format, gateway.Path, address); err != nil {
			return err
		}
	}
	for ; ctx.Err() == nil; _ = sleep(ctx, pollInterval) {
		start := readClock()
		response, err := http.Post("http://"+address+gateway.Path+"Begin", "application/json", strings.NewReader("{}"))
		if err != nil {
			return err
		}
		body, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode != http.StatusOK {
			return errors.Join(err, fmt.Errorf("a gateway call beside stalled uploads got status %s: %s", response.Status, body))
		}
		r.raiseFigure("gateway_max_ms", convertToMilliseconds(readClock()-start))
	}
	return r.checkPeakMemory(smallMemoryLimitMiB)
}

// redialer is a client that pings one node again after every disconnect.
type redialer struct {
	pool          *transport.Pool
	responseCount *atomic.Int64
}

func (d *redialer) sendPing(address string) {
	d.pool.SendRequest(address, &wire.Request{Id: 1, Body: &wire.Request_Ping{Ping: new(wire.PingRequest)}})
}

func (d *redialer) ReceiveResponses(string, []*wire.Response) { d.responseCount.Add(1) }

func (d *redialer) ReceiveDisconnect(address string, _ error) { d.sendPing(address) }

// restartUnderDials kills and restarts the victim while 5,000 clients reconnect to it.
func restartUnderDials(ctx context.Context, r *run, victim int) error {
	var responseCount atomic.Int64
	var closing sync.WaitGroup
	defer closing.Wait()
	clientCount := r.scaleCount(5000)
	for range clientCount {
		client := &redialer{responseCount: &responseCount}
		client.pool = transport.NewPool(transport.PoolConfig{Receiver: client})
		defer closing.Go(client.pool.Close)
		client.sendPing(r.Endpoints[victim])
	}
	waitForClients := func() error {
		return r.waitUntil("all clients have connected", func(context.Context) error {
			if count := responseCount.Load(); count < int64(clientCount) {
				return fmt.Errorf("%d of %d have a response", count, clientCount)
			}
			responseCount.Store(0)
			return nil
		})
	}
	if err := errors.Join(waitForClients(), r.crashNode(victim, 500*time.Millisecond)); err != nil {
		return err
	}
	start := readClock()
	err := r.waitUntilReady()
	r.addFigure("node_ready_ms", convertToMilliseconds(readClock()-start))
	err = errors.Join(err, waitForClients())
	r.addFigure("clients_connected_ms", convertToMilliseconds(readClock()-start))
	<-ctx.Done()
	return err
}
