package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// limitAppendRate sends the appends of each node in order, at timePerByte. Other messages bypass them.
func (c *cluster) limitAppendRate(timePerByte time.Duration) {
	drainedAtByNode := map[uint32]time.Duration{}
	c.dropsRaftMessage = func(message *wire.RaftMessage) bool {
		if message.Type != wire.RaftMessageType_RAFT_APPEND {
			return false
		}
		now, sourceID := c.scheduler.Now(), keyspace.GetNodeID(message.From)
		drainedAtByNode[sourceID] = max(now, drainedAtByNode[sourceID]) + time.Duration(message.SizeVT())*timePerByte
		frame := &wire.Frame{RaftMessages: []*wire.RaftMessage{message.CloneVT()}}
		source, targetAddress := endpoint{c, c.getNode(int(sourceID))}, getAddress(int(keyspace.GetNodeID(message.To)))
		c.scheduler.After(drainedAtByNode[sourceID]-now, func() { source.sendFrame(targetAddress, frame) })
		return true
	}
}

// separateClient is the rpc.Sender of a client that has its own router and connections.
type separateClient struct {
	endpoint
	router *router.Router
}

func (s *separateClient) SendRequest(address string, request *wire.Request) {
	frame := &wire.Frame{Requests: []*wire.Request{request.CloneVT()}}
	s.scheduler.After(networkDelay, func() { s.processes[address].HandleFrame(frame, separateConnection{s, address}) })
}

type separateConnection struct {
	client  *separateClient
	address string
}

func (c separateConnection) Respond(response *wire.Response) {
	responses := []*wire.Response{response.CloneVT()}
	c.client.scheduler.After(networkDelay, func() { c.client.router.HandleResponses(c.address, responses) })
}

// runLargeWrites lets writerCount clients write values of 500 kB to one shard for 30 s, over links of 20 Mbit/s.
// A commit occupies the leader's link for 0.4 s. It returns the number of commits and the errors of the other attempts.
func runLargeWrites(t *testing.T, writerCount int) (commitCount int, failures []error) {
	c := startCluster(t, 3, 1, Config{})
	c.scheduler.Advance(5 * time.Second)
	c.limitAppendRate(400 * time.Nanosecond)
	value, keyCount := make([]byte, 500_000), 0
	for range writerCount {
		client := &separateClient{endpoint: endpoint{cluster: c}}
		client.router = router.New(router.Config{Loop: c.scheduler, Sender: client, Seeds: []string{getAddress(1)}})
		writer := coordinator.New(coordinator.Config{Loop: c.scheduler, Router: client.router, ShardCount: 1})
		var writeValue func()
		writeValue = func() {
			var txn *coordinator.Txn
			txn = writer.Begin(coordinator.Options{}, func(err error) {
				require.NoError(t, err)
				keyCount++
				require.NoError(t, txn.Put(fmt.Append(nil, keyCount), value))
				txn.Commit(func(err error) {
					if err == nil {
						commitCount++
					} else {
						failures = append(failures, err)
					}
					writeValue()
				})
			})
		}
		writeValue()
	}
	c.scheduler.Advance(30 * time.Second)
	return commitCount, failures
}

// See journal/bug-queued-large-writes-time-out.md.
func TestQueuedLargeWritesKeepTheRateOfASlowLink(t *testing.T) {
	const minCommitCount = 60 // The link has a capacity of 75.
	commitCount, failures := runLargeWrites(t, 10)
	require.Empty(t, failures)
	require.GreaterOrEqual(t, commitCount, minCommitCount)

	var violation error
	if commitCount, failures = runLargeWrites(t, 16); commitCount < minCommitCount || len(failures) > 0 {
		violation = fmt.Errorf("%d writes commit and %d fail, expected at least %d commits and no failure", commitCount, len(failures), minCommitCount)
	}
	knownbug.Expect(t, violation)
}
