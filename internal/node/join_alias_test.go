package node

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// newHostTable returns a Config.LookupHost.
func newHostTable(ipsByHost map[string][]string) func(string) []netip.Addr {
	return func(host string) (ips []netip.Addr) {
		for _, text := range ipsByHost[host] {
			ips = append(ips, netip.MustParseAddr(text))
		}
		return ips
	}
}

func TestNewNodeJoinsBesideADeadJoinPeerUnderAnotherHostName(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	host, port, err := net.SplitHostPort(getAddress(1))
	require.NoError(t, err)
	c.config.LookupHost = newHostTable(map[string][]string{host: {"192.0.2.1"}, "alias": {"192.0.2.1"}, "unrelated": {"192.0.2.9"}})
	c.stopNode(1)
	for number, seedHost := range []string{"unrelated", "alias"} {
		c.config.Join = []string{net.JoinHostPort(seedHost, port), getAddress(2)}
		require.NoError(t, c.startNode(4+number, nil))
	}
	c.waitUntilMember(5, "test")
	c.scheduler.Advance(time.Minute)
	require.Empty(t, c.getNode(4).ClusterID())
}

func TestFindAliasTarget(t *testing.T) {
	lookupHost := newHostTable(map[string][]string{
		"member": {"192.0.2.1"}, "alias": {"192.0.2.1"}, "dual-stack": {"2001:db8::1", "192.0.2.1"}, "pool": {"192.0.2.1", "192.0.2.2"},
	})
	clusterMap := &wire.ClusterMap{Nodes: []*wire.Node{{Address: "member:1"}, {Address: "unresolved:1"}}}
	for alias, expected := range map[string]string{
		"alias:1": "member:1", "dual-stack:1": "member:1", "alias:2": "alias:2", "pool:1": "pool:1", "unknown:1": "unknown:1",
	} {
		require.Equal(t, expected, findAliasTarget(alias, clusterMap, lookupHost))
	}
}
