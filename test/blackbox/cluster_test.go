package blackbox

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
)

// cluster is a set of node processes. Only getEndpoints, run and runCommand are safe for concurrent use.
type cluster struct {
	clusterOptions
	t          *testing.T
	directory  string
	members    []*node
	allNodes   []*node // Includes the removed nodes.
	endpoints  atomic.Pointer[[]string]
	httpClient *http.Client
	ports      localcluster.PortReservations
}

type clusterOptions struct {
	network      *network // nil if the nodes are dialed directly.
	certificates certificates
}

func startCluster(t *testing.T, nodeCount, shardCount int) *cluster {
	return startClusterWith(t, clusterOptions{}, nodeCount, shardCount)
}

func startClusterWith(t *testing.T, options clusterOptions, nodeCount, shardCount int) *cluster {
	requireNoError(t, listSourceDirectories())
	directory, err := os.MkdirTemp("", "blackbox-")
	requireNoError(t, err)
	c := &cluster{t: t, directory: directory, clusterOptions: options, httpClient: newHTTPClient(options.certificates.clientConfig)}
	t.Cleanup(c.close)
	for _, address := range c.reserveAddresses(nodeCount) {
		c.addMemberAt(address)
	}
	c.startNodes(c.members)
	c.mustRun("init", "--nodes", strconv.Itoa(nodeCount), "--shards", strconv.Itoa(shardCount), "--timeout", "100s")
	c.waitUntilHealthy()
	return c
}

func (c *cluster) close() {
	for _, n := range c.allNodes {
		n.stop(syscall.SIGKILL)
	}
	c.ports.Release()
	for _, n := range c.allNodes {
		n.checkLog()
	}
	if c.t.Failed() {
		c.t.Logf("logs and data are in %s", c.directory)
		return
	}
	requireNoError(c.t, os.RemoveAll(c.directory))
}

// reserveAddresses returns count free addresses in ascending order. No other test gets them until
// the cluster is closed, even while their nodes are down.
func (c *cluster) reserveAddresses(count int) []string {
	addresses, err := c.ports.Reserve(count)
	requireNoError(c.t, err)
	return addresses
}

// addMember returns a new node that has not been started.
func (c *cluster) addMember() *node { return c.addMemberAt(c.reserveAddresses(1)[0]) }

func (c *cluster) addMemberAt(address string) *node {
	n := &node{t: c.t, address: address, listenAddress: address, dataDirectory: filepath.Join(c.directory, strings.ReplaceAll(address, ":", "-"))}
	n.certificateDirectory = c.certificates.nodeDirectory
	if c.network != nil {
		n.listenAddress = c.reserveAddresses(1)[0]
		c.network.startProxy(n)
	}
	c.allNodes = append(c.allNodes, n)
	c.setMembers(append(c.members, n))
	return n
}

func (c *cluster) setMembers(members []*node) {
	var endpoints []string
	for _, n := range members {
		endpoints = append(endpoints, n.address)
	}
	c.members = members
	c.endpoints.Store(&endpoints)
}

func (c *cluster) getEndpoints() []string { return *c.endpoints.Load() }

func (c *cluster) startNodes(nodes []*node) {
	for _, n := range nodes {
		n.start(c.getEndpoints())
	}
}

func (c *cluster) run(arguments ...string) commandResult {
	return c.runCommand("", arguments...)
}

func (c *cluster) mustRun(arguments ...string) {
	c.t.Helper()
	result := c.run(arguments...)
	if result.exitCode != 0 {
		c.t.Fatalf("primakv %v: %+v\n%s", arguments, result, c.run("status", "--all").stdout)
	}
}

// waitUntilHealthy waits until "primakv status" is ready and lists every member as live.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	waitUntil(c.t, "the cluster is healthy", func() error {
		var status struct {
			Ready bool
			Nodes []struct{ Live bool }
		}
		err := json.Unmarshal([]byte(c.run("status", "--json").stdout), &status)
		liveCount := 0
		for _, n := range status.Nodes {
			if n.Live {
				liveCount++
			}
		}
		if err != nil || !status.Ready || liveCount < len(c.members) {
			result := c.run("status", "--all")
			return fmt.Errorf("status:\n%s%s", result.stdout, result.stderr)
		}
		return nil
	})
}

func (c *cluster) openClient() *primakv.Client {
	client, err := primakv.Open(c.t.Context(), primakv.Config{Endpoints: c.getEndpoints(), TLS: c.certificates.clientConfig})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}
