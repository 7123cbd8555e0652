package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/primakv/primakv"
)

// The faults in this file follow the first two rows of "Restarts" in docs/failures.md.

// commitProbeTimeout bounds one attempt to commit on every shard.
const commitProbeTimeout = 2 * time.Second

// restartBeforeDemotion restarts a node at most maxOutage after another's death. If the groups of both have demoted
// the dead node, every shard must commit. Otherwise the commit must fail, and the status must advise starting that node.
func (f *faultInjector) restartBeforeDemotion() {
	nodes, client := f.chooseNodes(2), f.openClient()
	dead, restarted := nodes[0], nodes[1]
	dead.stop(syscall.SIGKILL)
	f.sleepForOutage()
	f.restartWithRandomSignal(restarted)
	waitUntil(f.t, "every shard commits, or the status advises starting the dead node", func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), commitProbeTimeout)
		defer cancel()
		commitErr := deleteUnusedKeys(ctx, client)
		status, err := f.getMembershipStatus()
		switch demotionErr := status.checkDemoted(dead, restarted); {
		case err != nil:
			return err
		case demotionErr == nil:
			return commitErr
		case commitErr == nil: // The reports may be older than the commit.
			return demotionErr
		case slices.ContainsFunc(status.Problems, func(problem statusProblem) bool {
			return strings.Contains(problem.Description, "no leader") && strings.HasPrefix(problem.Action, "start "+dead.address+";")
		}):
			return nil
		}
		return fmt.Errorf("%w; the problems are %+v", commitErr, status.Problems)
	})
	f.sleepForOutage()
	f.startNodes(nodes[:1])
}

// restartAfterDemotion requires every shard to serve before the dead node returns.
func (f *faultInjector) restartAfterDemotion() {
	nodes := f.chooseNodes(2)
	dead, restarted := nodes[0], nodes[1]
	dead.stop(syscall.SIGKILL)
	waitUntil(f.t, "the dead node is demoted", func() error {
		status, err := f.getMembershipStatus()
		return errors.Join(err, status.checkDemoted(dead, restarted))
	})
	f.sleepForOutage()
	f.restartWithRandomSignal(restarted)
	ctx, cancel := context.WithTimeout(f.t.Context(), livenessTimeout)
	defer cancel()
	if err := f.openClient().View(ctx, func(txn *primakv.Txn) error {
		return executeOperation(ctx, txn, &operation{Kind: scanKind, Key: "r/"})
	}); err != nil {
		f.t.Errorf("scan while %s is dead and %s has restarted: %v\n%s", dead.address, restarted.address, err, f.run("status", "--all").stdout)
	}
	f.sleepForOutage()
	f.startNodes(nodes[:1])
}

func (f *faultInjector) restartWithRandomSignal(n *node) {
	n.stop([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[f.random.IntN(2)])
	n.start(f.getEndpoints())
}

// membershipStatus is the part of `primakv status --json` that shows the voters of each group.
type membershipStatus struct {
	Nodes []struct {
		ID      uint32
		Address string
	}
	Metadata groupMembership
	Shards   []groupMembership
	Problems []statusProblem
}

type groupMembership struct {
	Group    uint32
	NodeIDs  []uint32 `json:"node_ids"`
	Replicas []replicaMembership
}

type replicaMembership struct {
	DemotedNodeIDs []uint32 `json:"demoted_node_ids"`
}

type statusProblem struct{ Description, Action string }

func (c *cluster) getMembershipStatus() (status membershipStatus, err error) {
	result := c.run("status", "--json")
	if err := json.Unmarshal([]byte(result.stdout), &status); err != nil {
		return status, fmt.Errorf("status returned %+v: %w", result, err)
	}
	return status, nil
}

// checkDemoted returns an error for a group of three nodes, including dead and peer, in which no replica reports dead as demoted.
func (s membershipStatus) checkDemoted(dead, peer *node) error {
	nodeIDs := map[string]uint32{}
	for _, n := range s.Nodes {
		nodeIDs[n.Address] = max(nodeIDs[n.Address], n.ID)
	}
	deadID, peerID := nodeIDs[dead.address], nodeIDs[peer.address]
	for _, group := range append(s.Shards, s.Metadata) {
		needsDemotion := len(group.NodeIDs) == 3 && slices.Contains(group.NodeIDs, deadID) && slices.Contains(group.NodeIDs, peerID)
		if needsDemotion && !slices.ContainsFunc(group.Replicas, func(replica replicaMembership) bool { return slices.Contains(replica.DemotedNodeIDs, deadID) }) {
			return fmt.Errorf("group %d has not demoted node %d: %+v", group.Group, deadID, group)
		}
	}
	return nil
}
