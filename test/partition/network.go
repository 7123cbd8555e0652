// Package partition puts a TCP proxy in front of each node, and stops the traffic between chosen
// processes in either direction.
//
// A node is named by the address of its proxy, which it advertises. The sender of a connection is
// named by transport.SenderHeader. Blocked bytes are delayed until the link is unblocked, or lost if
// their connection is reset first.
package partition

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// Link is one direction between two processes.
type Link struct{ From, To string }

// Reverse returns the opposite direction.
func (l Link) Reverse() Link { return Link{From: l.To, To: l.From} }

// Network is a set of proxies. It is safe for concurrent use.
type Network struct {
	// DiscardResponsesAfter, if set before AddProxy, selects requests. Once a connection has sent one,
	// its requests still arrive and all its responses are lost.
	DiscardResponsesAfter func(*wire.Request) bool
	// DiscardRequestsFrom, if set before AddProxy, selects requests too. Such a request is lost, with all
	// later ones of its connection.
	DiscardRequestsFrom func(*wire.Request) bool
	// Delay, if set before AddProxy, is added to each direction of each connection.
	Delay time.Duration

	ctx    context.Context
	cancel context.CancelFunc

	mutex       sync.Mutex
	changed     *sync.Cond
	blockCounts map[Link]int
	connections map[*connection]struct{}
}

type connection struct {
	link                                Link // From the process that dialed.
	reset                               context.CancelFunc
	discardsRequests, discardsResponses atomic.Bool
}

// NewNetwork returns a network without proxies. The caller must call Close.
func NewNetwork() *Network {
	n := &Network{blockCounts: map[Link]int{}, connections: map[*connection]struct{}{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// Close closes the proxies and their connections.
func (n *Network) Close() { n.cancel() }

// AddProxy starts a proxy to target on a free loopback port, and returns its address.
func (n *Network) AddProxy(target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(socket, listener.Addr().String(), target)
		}
	}()
	return listener.Addr().String(), nil
}

// Block stops the traffic on links until unblock is called. Blocks may overlap.
func (n *Network) Block(links []Link) (unblock func()) {
	n.addBlocks(links, 1)
	return func() { n.addBlocks(links, -1) }
}

// Reset closes the connections that use any of links, and so drops their blocked bytes.
func (n *Network) Reset(links []Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for open := range n.connections {
		for _, link := range links {
			if open.link == link || open.link == link.Reverse() {
				open.reset()
			}
		}
	}
}

// DiscardOpenConnections makes the proxies acknowledge and discard all further data of the open connections
// from and to the process with name. New connections work.
func (n *Network) DiscardOpenConnections(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for open := range n.connections {
		if open.link.From == name || open.link.To == name {
			open.discardsRequests.Store(true)
			open.discardsResponses.Store(true)
		}
	}
}

// discardingWriter writes to socket until isDiscarding is set.
type discardingWriter struct {
	isDiscarding *atomic.Bool
	socket       io.Writer
}

func (w discardingWriter) Write(data []byte) (int, error) {
	if w.isDiscarding.Load() {
		return len(data), nil
	}
	return w.socket.Write(data)
}

func (n *Network) addBlocks(links []Link, delta int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range links {
		n.blockCounts[link] += delta
	}
	n.changed.Broadcast()
}

func (n *Network) serveConnection(accepted net.Conn, name, target string) {
	ctx, reset := context.WithCancel(n.ctx)
	defer reset()
	context.AfterFunc(ctx, func() { accepted.Close() })
	var consumed bytes.Buffer
	headerReader := bufio.NewReader(io.TeeReader(accepted, &consumed))
	request, err := http.ReadRequest(headerReader)
	if err != nil {
		return
	}
	dialed, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	open := &connection{link: Link{From: request.Header.Get(transport.SenderHeader), To: name}, reset: reset}
	n.mutex.Lock()
	n.connections[open] = struct{}{}
	n.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		dialed.Close()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, open)
		n.changed.Broadcast()
	})
	go func() {
		defer reset()
		n.forward(ctx, open.link.Reverse(), dialed, discardingWriter{&open.discardsResponses, accepted})
	}()
	header, body := bytes.NewReader(consumed.Next(consumed.Len()-headerReader.Buffered())), io.MultiReader(&consumed, accepted)
	if request.Header.Get("Upgrade") != "" {
		body = detectRequest(body, n.DiscardResponsesAfter, &open.discardsResponses)
		body = detectRequest(body, n.DiscardRequestsFrom, &open.discardsRequests)
	}
	n.forward(ctx, open.link, io.MultiReader(header, body), discardingWriter{&open.discardsRequests, dialed})
}

// detectRequest returns a reader of frames that sets isDetected once a request matches, unless matches is nil.
func detectRequest(frames io.Reader, matches func(*wire.Request) bool, isDetected *atomic.Bool) io.Reader {
	if matches == nil {
		return frames
	}
	return &frameReader{source: frames, onFrame: func(frame *wire.Frame) {
		if slices.ContainsFunc(frame.Requests, matches) {
			isDetected.Store(true)
		}
	}}
}

// forward copies source to destination. A blocked link also delays the end of the stream.
func (n *Network) forward(ctx context.Context, link Link, source io.Reader, destination io.Writer) {
	if n.Delay > 0 {
		source = newDelayedReader(ctx, source, n.Delay)
	}
	buffer := make([]byte, chunkSize)
	for {
		count, readErr := source.Read(buffer)
		n.waitUntilUnblocked(ctx, link)
		if ctx.Err() != nil {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *Network) waitUntilUnblocked(ctx context.Context, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.blockCounts[link] > 0 && ctx.Err() == nil {
		n.changed.Wait()
	}
}
