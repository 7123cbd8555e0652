package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/primakv/primakv"
)

// minOracleUpdaterCount lets 16 or more transactions share a timestamp request, so that the client
// confirms the oracle's leader itself.
const minOracleUpdaterCount = 256

// TestOracleFaultHistory is TestHistory with every fault aimed at the oracle's leader.
func TestOracleFaultHistory(t *testing.T) {
	runScenario(t, scenario{
		clusterOptions: clusterOptions{network: newNetwork(t)}, listFaults: (*faultInjector).listOracleFaults,
		generateUpdate: generateShortProgram, updaterCount: max(*updaterCount, minOracleUpdaterCount),
	})
}

// TestDeposedOracleIssuesNoStaleSnapshot pauses and isolates the oracle's leader until a successor has
// served a commit. When it resumes, it still acts as the leader, and idle clients still address it.
func TestDeposedOracleIssuesNoStaleSnapshot(t *testing.T) {
	t.Parallel()
	const clientCount, viewsPerClient = 8, 64
	c := startClusterWith(t, clusterOptions{network: newNetwork(t)}, 3, 8)
	injector := faultInjector{c, rand.New(rand.NewPCG(*seed, 0))}
	for round := range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), livenessTimeout)
		defer cancel()
		var idleClients []*primakv.Client
		for range clientCount {
			client := c.openClient()
			requireNoError(t, client.View(ctx, func(*primakv.Txn) error { return nil }))
			idleClients = append(idleClients, client)
		}
		leader := injector.findOracleLeader(c.members)
		others := slices.DeleteFunc(slices.Clone(c.members), func(n *node) bool { return n == leader })
		heal := c.network.isolateNodes([]*node{leader}, c.members)
		leader.sendSignal(syscall.SIGSTOP)
		expected := fmt.Sprint(round)
		c.mustRun("put", "key", expected, "--timeout", "100s", "--endpoints", others[0].address)

		var group sync.WaitGroup
		for index := range clientCount * viewsPerClient {
			group.Go(func() {
				get := makeGet("key")
				err := idleClients[index%clientCount].View(ctx, func(txn *primakv.Txn) error { return executeOperation(ctx, txn, &get) })
				if err != nil || string(get.Value) != expected {
					t.Errorf("View after the commit returned %q and %v, expected %q", get.Value, err, expected)
				}
			})
		}
		leader.sendSignal(syscall.SIGCONT)
		group.Wait()
		heal()
		c.waitUntilHealthy()
	}
}

func (f *faultInjector) listOracleFaults() []fault {
	return []fault{
		{"kill the oracle's leader", func() { f.restartNodes([]*node{f.findOracleLeader(f.members)}, syscall.SIGKILL) }},
		{"terminate the oracle's leader", func() { f.restartNodes([]*node{f.findOracleLeader(f.members)}, syscall.SIGTERM) }},
		{"pause the oracle's leader", func() { f.pauseNodes([]*node{f.findOracleLeader(f.members)}) }},
		{"isolate the oracle's leader", func() { f.isolateOracleLeader(1) }},
		{"isolate a minority with the oracle's leader", func() { f.isolateOracleLeader(len(f.members) / 2) }},
	}
}

// findOracleLeader waits until one of candidates leads the metadata group.
func (f *faultInjector) findOracleLeader(candidates []*node) *node {
	index := -1
	waitUntil(f.t, "a candidate leads the metadata group", func() error {
		var status struct {
			Metadata struct {
				LeaderAddress string `json:"leader_address"`
			}
		}
		if err := json.Unmarshal([]byte(f.run("status", "--json", "--endpoints", candidates[0].address).stdout), &status); err != nil {
			return err
		}
		if index = slices.IndexFunc(candidates, func(n *node) bool { return n.address == status.Metadata.LeaderAddress }); index < 0 {
			return fmt.Errorf("the leader is %q", status.Metadata.LeaderAddress)
		}
		return nil
	})
	return candidates[index]
}

// isolateOracleLeader partitions nodeCount nodes from the others until those have elected another leader.
// The clients still reach the former leader.
func (f *faultInjector) isolateOracleLeader(nodeCount int) {
	leader := f.findOracleLeader(f.members)
	others := slices.DeleteFunc(f.chooseNodes(len(f.members)), func(n *node) bool { return n == leader })
	heal := f.network.isolateNodes(append([]*node{leader}, others[:nodeCount-1]...), f.members)
	defer heal()
	f.findOracleLeader(others[nodeCount-1:])
	f.sleepForOutage()
}

// generateShortProgram draws mostly single reads, so that timestamp requests are a large part of the load.
func generateShortProgram(random *rand.Rand) program {
	if random.IntN(8) == 0 {
		return generateUpdate(random)
	}
	return program{shape: "register read", operations: []operation{makeGet(generator{random, -1}.chooseKey("r", 12))}}
}
