package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-lossless-recover-aborts-transactions.md.
func TestTransactionsOutlastALosslessRecover(t *testing.T) {
	c := startSettlementCluster(t)
	reader := c.beginTxn()
	prepared := c.prepareTxn()
	c.runRecovery()
	_, readErr := c.readKey(reader, 1)
	for _, violation := range []error{readErr, c.commitPrepared(prepared)} {
		if violation != nil {
			require.ErrorIs(t, violation, coordinator.ErrTxnAborted)
		}
		knownbug.Expect(t, violation)
	}
}

// See journal/bug-dead-seed-under-an-alias-blocks-a-join.md.
func TestNewNodeJoinsBesideADeadJoinPeerUnderAnAlias(t *testing.T) {
	const aliasNumber = 99
	c := startCluster(t, 3, 2, Config{})
	c.processes[getAddress(aliasNumber)] = c.stopNode(1)
	c.startEmptyNode(4, aliasNumber, 2)
	c.scheduler.Advance(time.Minute)
	var violation error
	if c.getNode(4).ClusterID() == "" {
		violation = errors.New("node 4 has joined no cluster after a minute, although its seed node 2 runs")
	}
	knownbug.Expect(t, violation)

	c.config.ClusterID = "test"
	c.startEmptyNode(4, aliasNumber, 2)
	c.waitUntilMember(4, "test")
}

// slowLinkSender is a client's rpc.Sender that delays the requests for slowAddress.
type slowLinkSender struct {
	endpoint
	slowAddress string
	delay       time.Duration
}

func (s slowLinkSender) SendRequest(address string, request *wire.Request) {
	if address != s.slowAddress {
		s.endpoint.SendRequest(address, request)
		return
	}
	delayed := request.CloneVT()
	s.scheduler.After(s.delay, func() { s.endpoint.SendRequest(address, delayed) })
}

// See journal/bug-leader-with-slow-client-links.md.
func TestClientAvoidsALeaderWhoseClientLinksAreSlow(t *testing.T) {
	const linkDelay = 300 * time.Millisecond
	c := startCluster(t, 3, 1, Config{})
	c.scheduler.Advance(5 * time.Second)
	sender := slowLinkSender{endpoint{cluster: c}, getAddress(int(c.getStatus().Metadata.LeaderNodeId)), linkDelay}
	c.client = router.New(router.Config{Loop: c.scheduler, Sender: sender, Seeds: []string{getAddress(1), getAddress(2)}})
	var latency time.Duration
	for range 60 {
		c.scheduler.Advance(time.Second)
		startedAt := c.scheduler.Now()
		c.getTimestamp()
		latency = c.scheduler.Now() - startedAt
	}
	var violation error
	if latency >= linkDelay {
		violation = fmt.Errorf("a timestamp still takes %v after a minute, although two nodes have fast links", latency)
	}
	knownbug.Expect(t, violation)
}
