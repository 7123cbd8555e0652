package blackbox

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/slowtest"
)

// These tests force the two races of an early read that the histories rarely reach.

// generationKeyCount keys on 8 shards give each node keys that it leads.
const generationKeyCount = 16

func formatGenerationKey(index int) []byte {
	return fmt.Appendf(nil, "generation/%d", index%generationKeyCount)
}

// writeGeneration sets all keys to generation in one transaction of another process, which first contacts endpoint.
func (c *cluster) writeGeneration(generation int, endpoint string) {
	var script strings.Builder
	for index := range generationKeyCount {
		fmt.Fprintf(&script, "put %s %d\n", formatGenerationKey(index), generation)
	}
	if result := c.runCommand(script.String()+"commit\n", "txn", "--timeout", "100s", "--endpoints", endpoint); result.exitCode != 0 {
		c.t.Errorf("write generation %d: %+v", generation, result)
	}
}

// checkGeneration requires every attempt of an Update to find keys at one generation, of at least minGeneration.
func checkGeneration(t *testing.T, client *primakv.Client, minGeneration int, keys ...[]byte) {
	ctx, cancel := context.WithTimeout(t.Context(), livenessTimeout)
	defer cancel()
	err := client.Update(ctx, func(txn *primakv.Txn) error {
		values, err := txn.BatchGet(ctx, keys)
		if err != nil {
			return err
		}
		generation, err := strconv.Atoi(string(values[0]))
		if generation < minGeneration || slices.ContainsFunc(values, func(value []byte) bool { return !bytes.Equal(value, values[0]) }) {
			t.Errorf("keys %q are %q, expected one generation of at least %d", keys, values, minGeneration)
		}
		return err
	})
	if err != nil {
		t.Errorf("Update that reads %q: %v", keys, err)
	}
}

// openConnectedClient returns a client that knows the leader of each key.
func (c *cluster) openConnectedClient(generation int) *primakv.Client {
	client := c.openClient()
	for index := range generationKeyCount {
		checkGeneration(c.t, client, generation, formatGenerationKey(index))
	}
	return client
}

// TestEarlyReadSeesNoPartialCommit lets one node answer before a commit, and the other nodes and the oracle after it.
func TestEarlyReadSeesNoPartialCommit(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, clusterOptions{network: newNetwork(t)}, 3, 8)
	c.writeGeneration(0, c.members[0].address)
	for generation := range 3 * len(c.members) {
		client, reachable := c.openConnectedClient(generation), c.members[generation%len(c.members)]
		p := &partition{map[int]bool{os.Getpid(): true}, map[*node]bool{}, make(chan struct{})}
		for _, member := range c.members {
			p.sideByNode[member] = member == reachable
		}
		heal := c.network.startPartition(p)
		var group sync.WaitGroup
		for index := range 2 * generationKeyCount {
			group.Go(func() {
				checkGeneration(t, client, generation, formatGenerationKey(index), formatGenerationKey(index+1+index/generationKeyCount))
			})
		}
		time.Sleep(10 * time.Millisecond) // A later answer only misses the race.
		c.writeGeneration(generation+1, reachable.address)
		heal()
		group.Wait()
	}
}

// TestDeposedLeaderAnswersNoStaleEarlyRead pauses and isolates a node until its successors have served a commit.
// When it resumes, it still acts as the leader of its shards, and an idle client still addresses it.
func TestDeposedLeaderAnswersNoStaleEarlyRead(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := startClusterWith(t, clusterOptions{network: newNetwork(t)}, 3, 8)
	c.writeGeneration(0, c.members[0].address)
	for generation, deposed := range c.members {
		client := c.openConnectedClient(generation)
		heal := c.network.isolateNodes([]*node{deposed}, c.members)
		deposed.sendSignal(syscall.SIGSTOP)
		c.writeGeneration(generation+1, c.members[(generation+1)%len(c.members)].address)
		var group sync.WaitGroup
		for index := range generationKeyCount {
			group.Go(func() { checkGeneration(t, client, generation+1, formatGenerationKey(index)) })
		}
		deposed.sendSignal(syscall.SIGCONT)
		group.Wait()
		heal()
		c.waitUntilHealthy()
	}
}
