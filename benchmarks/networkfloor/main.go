// Command networkfloor measures the latency that a network alone imposes on a transaction. It exchanges
// one-byte messages in the pattern of the protocol, with no batching, storage or other work.
//
//	networkfloor --listen :7399 --servers ADDRESSES    # on each server, with the others' addresses
//	networkfloor --servers ADDRESSES --duration 30s    # on a client
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

type messageKind byte

const (
	read  messageKind = iota // The server answers at once.
	write                    // The server answers once one of its two followers has.
)

// round sends one message to each of serverCount servers.
type round struct {
	kind        messageKind
	serverCount int
}

// The shapes of the jobqueue workload, after a bare round trip. A claim's timestamp is in parallel with its scan.
var shapes = []struct {
	name   string
	rounds []round
}{
	{"round_trip", []round{{read, 1}}},
	{"no_read", []round{{write, 4}, {write, 1}}},
	{"claim", []round{{read, 2}, {read, 1}, {write, 4}, {write, 1}}},
}

func main() {
	listen := flag.String("listen", "", "address on which to serve")
	addresses := flag.String("servers", "", "comma-separated addresses of at least 4 servers")
	duration := flag.Duration("duration", 10*time.Second, "measured time")
	flag.Parse()
	var peers []*peer
	for address := range strings.SplitSeq(*addresses, ",") {
		peers = append(peers, &peer{address: address})
	}
	if len(peers) < 4 {
		log.Fatalf("--servers has %d addresses, expected at least 4", len(peers))
	}
	if *listen != "" {
		serve(*listen, choosePeers(peers, 2))
	}
	measureShapes(peers, *duration)
}

func measureShapes(peers []*peer, duration time.Duration) {
	callPeers(peers, write, len(peers)) // Opens all connections.
	latencies := make([][]float64, len(shapes))
	for end := time.Now().Add(duration); time.Now().Before(end); {
		for index, shape := range shapes {
			start := time.Now()
			for _, r := range shape.rounds {
				callPeers(choosePeers(peers, r.serverCount), r.kind, r.serverCount)
			}
			latencies[index] = append(latencies[index], time.Since(start).Seconds()*1000)
		}
	}
	for index, samples := range latencies {
		slices.Sort(samples)
		fmt.Printf("%s p50 %.1f p99 %.1f ms\n", shapes[index].name, samples[len(samples)/2], samples[len(samples)*99/100])
	}
}

func serve(address string, followers []*peer) {
	listener, err := net.Listen("tcp", address)
	exitOnError(err)
	for {
		socket, err := listener.Accept()
		exitOnError(err)
		go answerMessages(socket, followers)
	}
}

func answerMessages(socket net.Conn, followers []*peer) {
	defer socket.Close()
	for message := make([]byte, 1); ; {
		if _, err := socket.Read(message); err != nil {
			return
		}
		if messageKind(message[0]) == write {
			callPeers(followers, read, 1)
		}
		_, _ = socket.Write(message) // The next Read reports a failure.
	}
}

// peer is a connection whose answers arrive in order.
type peer struct {
	address string
	mutex   sync.Mutex
	socket  net.Conn // Nil until the first call.
	waiters chan chan<- struct{}
}

func choosePeers(peers []*peer, count int) (chosen []*peer) {
	for _, index := range rand.Perm(len(peers))[:count] {
		chosen = append(chosen, peers[index])
	}
	return chosen
}

// callPeers returns after answerCount answers.
func callPeers(peers []*peer, kind messageKind, answerCount int) {
	answers := make(chan struct{}, len(peers))
	for _, p := range peers {
		p.send(kind, answers)
	}
	for range answerCount {
		<-answers
	}
}

func (p *peer) send(kind messageKind, answers chan<- struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var err error
	if p.socket == nil {
		p.socket, err = net.Dial("tcp", p.address)
		exitOnError(err)
		p.waiters = make(chan chan<- struct{}, 1024)
		go p.readAnswers()
	}
	p.waiters <- answers
	_, err = p.socket.Write([]byte{byte(kind)})
	exitOnError(err)
}

func (p *peer) readAnswers() {
	for message := make([]byte, 1); ; {
		_, err := p.socket.Read(message)
		exitOnError(err)
		<-p.waiters <- struct{}{}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
