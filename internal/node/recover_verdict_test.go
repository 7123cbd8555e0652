package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/access"
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// filledConfirmation matches advice that confirms a node in place of the operator.
const filledConfirmation = `--confirm-current[ =](host|\d)`

// tryRecoverUnconfirmed runs a recovery in which the operator confirms no node.
func (c *cluster) tryRecoverUnconfirmed(lostNumbers ...int) error {
	c.t.Helper()
	_, err := c.finishRecovery(c.startRecovery(generation.Config{}, lostNumbers...))
	return err
}

// Only the dead node 3 has the latest value. Node 2 has rebooted on a copy that has everything that node 1 knows of it.
func TestRecoverRefusesACopyThatIsNewerThanTheOtherSurvivor(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(1)
	c.writeValue("old")
	staleCopy := c.copyDisk(2)
	c.writeValue("new")
	c.stopNode(2)
	c.stopNode(3)
	c.restartNode(1)
	require.NoError(t, c.startNode(2, staleCopy))
	err := c.tryRecoverUnconfirmed(3)
	require.ErrorContains(t, err, "the disks of host0001:7400, host0002:7400 cannot be verified")
	require.NotRegexp(t, filledConfirmation, err.Error())
	_, err = c.finishRecovery(c.startRecovery(generation.Config{CurrentNodes: []string{"1"}}, 3))
	require.ErrorContains(t, err, "the disks of host0002:7400 cannot be verified")
	c.restartNode(3)
	c.waitUntilReady()
	require.Equal(t, "new", c.readValue())
}

// Nodes 2 and 3 cannot distinguish a recovery of node 1 from its crash, after which they must serve.
func TestRecoverRefusesToLeaveAMajorityThatMayServe(t *testing.T) {
	for _, fault := range []string{"restart", "partition"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, 3, 1, Config{})
			c.getNode(1).isCutOff = true
			c.scheduler.Advance(10 * time.Second)
			c.dropsResponses = func(address string, source *process) bool { return source == nil && address != getAddress(1) }
			if fault == "restart" {
				c.stopNode(2)
				c.stopNode(3)
			}
			for _, config := range []generation.Config{{AcceptsDataLoss: true}, {ClosesLossyShards: true, CurrentNodes: c.listAddresses()}} {
				_, err := c.finishRecovery(c.startRecoveryWithExactConfig(config, 2, 3))
				require.Equal(t, new(generation.SplitBrainError), err)
			}
			c.dropsResponses, c.client = nil, c.newClient()
			if fault == "restart" {
				c.restartNode(2)
				c.restartNode(3)
			}
			c.writeValue("new")
			c.getNode(1).isCutOff = false
			require.Zero(t, c.waitUntilReady().Generation)
			require.Equal(t, "new", c.readValue())
		})
	}
}

// The operator has falsely confirmed that the disks of nodes 2 and 3 are destroyed.
func TestLostMajorityThatReachesNoSurvivorServesNothing(t *testing.T) {
	c := startClusterWithRetiredMajority(t)
	c.writeValue("new")
	c.stopNode(1)
	c.restartNode(2)
	c.restartNode(3)
	c.client = c.newClient()
	var violation error
	if c.callLeader(newTimestampRequest()).Error == nil && c.prewriteValue(1, c.getTimestamp(), "lost", 1) == nil {
		violation = errors.New("nodes 2 and 3 have acknowledged a write after their retirement")
	}
	knownbug.Expect(t, violation)
}

// Only the lost nodes have the revocation, so the result must at least admit its possible loss.
func TestRevokedCredentialStaysRevokedAfterTheLossOfTheMetadataGroup(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	callAccess := func(change *wire.AccessRecord) []*wire.AccessRecord {
		body := &wire.AdminRequest_Access{Access: &wire.AccessRequest{Change: change}}
		response := c.callLeader(newAdminRequest(&wire.AdminRequest{Body: body}))
		require.Nil(t, response.Error)
		return response.GetAdmin().GetAccess().GetRecords()
	}
	scope := &wire.Credential{KeyPrefixes: [][]byte{[]byte("acme/")}}
	access.GenerateToken(scope)
	record := &wire.AccessRecord{Name: "acme", Kind: &wire.AccessRecord_Credential{Credential: scope}}
	callAccess(record)
	c.scheduler.Advance(time.Second)
	c.stopNode(1)
	c.scheduler.Advance(10 * time.Second)
	callAccess(&wire.AccessRecord{Name: record.Name, Kind: record.Kind, IsDeleted: true})
	c.stopNode(2)
	c.stopNode(3)
	c.restartNode(1)
	require.True(t, c.recoverWithLoss(2, 3).MayLoseAccessChanges)
	var violation error
	if slices.ContainsFunc(callAccess(nil), func(found *wire.AccessRecord) bool { return !found.IsDeleted }) {
		violation = errors.New(`the revoked credential "acme" is valid again`)
	}
	knownbug.Expect(t, violation)
}

func TestResultNamesTheConfirmationsOnWhichItRests(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.writeValue("old")
	c.stopNode(3)
	result, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{IsDryRun: true}), 3))
	require.NoError(t, err)
	require.Zero(t, result.Assumptions, "trusted replicas need no confirmation")

	c = startCluster(t, 3, 1, Config{})
	c.writeValue("old")
	c.stopNode(2)
	c.stopNode(3)
	result, err = c.finishRecovery(c.startRecovery(generation.Config{AcceptsDataLoss: true, IsDryRun: true}, 2, 3))
	require.NoError(t, err)
	require.Equal(t, generation.Assumptions{AreLostDisksDestroyed: true}, result.Assumptions)

	c.restartNode(2)
	result, err = c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), 3))
	require.NoError(t, err)
	require.Equal(t, generation.Assumptions{CurrentNodes: []string{getAddress(2)}}, result.Assumptions)
}

// Node 3 is demoted, so node 1 alone is in every majority of its last configuration.
func TestRecoverCountsNoRetiredDirectory(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(3)
	c.scheduler.Advance(10 * time.Second)
	c.stopNode(1)
	c.restartNode(3)
	require.NoError(t, c.tryRecoverUnconfirmed(1))
	c.writeValue("new")
	c.restartNode(1)
	c.requireRetirement(1)
	c.stopNode(2)
	c.stopNode(3)
	c.restartNode(1)
	c.client = c.newClient()
	c.requireRefusal([]keyspace.GroupID{1}, 2, 3)
	status := clusterstatus.Assemble(c.getNode(1).ClusterMap(), []*wire.NodeReport{c.getNode(1).GetStatus().Report})
	require.Contains(t, status.Problems[0].Description, "the data directory of node 1 at host0001:7400 is retired")
	require.False(t, status.IsRecoveryUnfinished)
}

// The first recovery replaces the voters {2, 3} with {1, 2, 3}, of which the isolated node 3 learns nothing.
func TestRecoverCountsNoLogOfAnEarlierGeneration(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	isolateNode := func(number int) {
		c.isPartitioned = func(first, second string) bool { return first == getAddress(number) && second != first }
		c.scheduler.Advance(10 * time.Second)
	}
	isolateNode(1)
	isolateNode(3)
	require.NoError(t, c.tryRecover())
	c.writeValue("new")
	c.stopNode(1)
	c.stopNode(2)
	c.requireRefusal([]keyspace.GroupID{1}, 1, 2)
}

// unprovenShard has the nodes of shard 1 in startClusterWithProvableLoss.
const unprovenShard = 7

// startClusterWithProvableLoss leaves a node of shard 1 on an old copy. Only that shard has a transaction with a shard that proves it.
func startClusterWithProvableLoss(t *testing.T, version clusterversion.Version) (c *cluster, dead int) {
	c = startCluster(t, 4, 8, Config{Upgrade: UpgradeConfig{Versions: clusterversion.Range{Oldest: oldVersion, Latest: version}}})
	if version == oldVersion {
		c.upgradeNodes(1, 2, 3, 4)
	}
	groups := c.getNode(1).ClusterMap().Groups
	listNodes := func(shard keyspace.GroupID) []uint32 { return slices.Sorted(slices.Values(groups[shard].NodeIds)) }
	const witness = 2
	require.Equal(t, listNodes(1), listNodes(unprovenShard))
	require.NotEqual(t, listNodes(1), listNodes(witness))
	dead, stale, lagging := int(listNodes(1)[0]), int(listNodes(1)[1]), int(listNodes(1)[2])
	c.stopNode(lagging)
	c.scheduler.Advance(10 * time.Second)
	staleCopy, startTS, primary := c.copyDisk(stale), c.getTimestamp(), c.findKey(1)
	require.Nil(t, c.prewriteValue(1, startTS, "new", 1, witness))
	require.Nil(t, c.prewriteValue(witness, startTS, "new", 1, witness))
	commitTS := c.getTimestamp()
	finalize := &wire.FinalizeRequest{StartTs: startTS, Primary: primary, State: wire.TxnState_COMMITTED, CommitTs: commitTS}
	require.Nil(t, c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Commit{Commit: &wire.CommitRequest{StartTs: startTS, Primary: primary, CommitTs: commitTS}}}).Error)
	require.Nil(t, c.callLeader(&wire.Request{Group: witness, Body: &wire.Request_Finalize{Finalize: finalize}}).Error)
	c.stopNode(dead)
	c.stopNode(stale)
	require.NoError(t, c.startNode(stale, staleCopy))
	c.restartNode(lagging)
	return c, dead
}

func TestProvenLossRefutesTheConfirmationForAllShards(t *testing.T) {
	for _, version := range []clusterversion.Version{oldVersion, newVersion} {
		c, dead := startClusterWithProvableLoss(t, version)
		var closedShards [][]keyspace.GroupID
		for range 2 { // The second run finds all replicas trusted.
			var loss *generation.DataLossError
			require.ErrorAs(t, c.tryRecover(dead), &loss)
			require.Contains(t, loss.Shards, keyspace.GroupID(unprovenShard))
			closedShards = append(closedShards, loss.Shards)
		}
		lossyShards := c.recoverWithLoss(dead).LossyShards
		require.Contains(t, lossyShards, keyspace.GroupID(unprovenShard))
		require.Subset(t, closedShards[0], lossyShards, "a later run must not report a shard that the first has reopened")
	}
}

// interruptConfirmedRecovery ends a run once the replicas on the old copy are trusted in its generation, but before its audit.
func (c *cluster) interruptConfirmedRecovery(dead int) {
	c.interruptBeforeAudit(c.confirmAllNodes(generation.Config{}), dead)
}

func (c *cluster) interruptBeforeAudit(config generation.Config, lostNumbers ...int) {
	seeds := []string{getAddress(1), getAddress(2), getAddress(3), getAddress(4)}
	c.client = router.New(router.Config{Loop: c.scheduler, Sender: filteringEndpoint{endpoint{cluster: c}}, Seeds: seeds})
	hasStarted, dropsOtherRequest := false, c.dropsRequest
	c.dropsRequest = func(request *wire.Request) bool {
		isUpdate := request.GetAdmin().GetUpdateRecovery() != nil
		hasStarted = hasStarted || isUpdate
		return isUpdate || dropsOtherRequest != nil && dropsOtherRequest(request)
	}
	run := c.startRecovery(config, lostNumbers...)
	c.waitUntil(networkDelay, func() bool { return hasStarted })
	c.scheduler.Advance(5 * time.Second)
	run.Cancel(errRunCancelled)
	c.dropsRequest = nil
}

func TestProvenLossRefutesTheConfirmationOfAnInterruptedRun(t *testing.T) {
	for name, delay := range map[string]time.Duration{"repeated by the operator": 0, "taken over": time.Minute} {
		t.Run(name, func(t *testing.T) {
			c, dead := startClusterWithProvableLoss(t, newVersion)
			c.interruptConfirmedRecovery(dead)
			if c.scheduler.Advance(delay); delay > 0 {
				require.Contains(t, c.getNode(dead%4+1).ClusterMap().PendingRecovery.GetLossyShards(), keyspace.GroupID(unprovenShard))
			}
			require.Contains(t, c.recoverWithLoss(dead).LossyShards, keyspace.GroupID(unprovenShard))
		})
	}
}

func TestProvenLossRefutesTheConfirmationOfAnInterruptedRunAtVersion4(t *testing.T) {
	for refusalCount := range 2 {
		c, dead := startClusterWithProvableLoss(t, oldVersion)
		c.interruptConfirmedRecovery(dead)
		for range refusalCount {
			var loss *generation.DataLossError
			require.ErrorAs(t, c.tryRecover(dead), &loss)
			require.Contains(t, loss.Shards, keyspace.GroupID(unprovenShard))
		}
		require.Contains(t, c.recoverWithLoss(dead).LossyShards, keyspace.GroupID(unprovenShard))
	}
}

// A second failure makes shard 1 lossy in the plan of the next run. Its proof must still refute the confirmation of the first.
func TestLossOfALossyShardRefutesTheConfirmationOfAnInterruptedRun(t *testing.T) {
	for _, version := range []clusterversion.Version{oldVersion, newVersion} {
		c, dead := startClusterWithProvableLoss(t, version)
		suspectShards := c.recoverWithLoss(dead).LossyShards

		for interruptionCount := 1; interruptionCount <= 2; interruptionCount++ {
			c, dead = startClusterWithProvableLoss(t, version)
			nodeIDs := slices.Sorted(slices.Values(c.getNode(dead%4 + 1).ClusterMap().Groups[1].NodeIds))
			stale, lagging := int(nodeIDs[1]), int(nodeIDs[2])
			// Without reports, no shard gets a third replica.
			isReport := func(request *wire.Request) bool { return request.GetAdmin().GetReport() != nil }
			c.dropsRequest = isReport
			c.interruptConfirmedRecovery(dead)
			c.stopNode(stale)
			c.restartNode(lagging)
			if interruptionCount == 2 {
				c.dropsRequest = isReport
				c.interruptBeforeAudit(generation.Config{AcceptsDataLoss: true}, dead, stale)
			}
			result, err := c.finishRecovery(c.startRecovery(generation.Config{AcceptsDataLoss: true}, dead, stale))
			require.NoError(t, err)
			assert.Subset(t, result.LossyShards, suspectShards, "cluster version %d, %d interruptions", version, interruptionCount)
		}
	}
}

// The restart of the fourth node sets a fence in its own groups only. Those prove that a node of shard 1 runs on an old copy.
func TestFenceOfAnotherShardRefutesTheConfirmationOfANode(t *testing.T) {
	c := startCluster(t, 4, 8, Config{})
	dead, stale, lagging := c.listShardMembers()
	c.writeValue("old")
	staleCopy := c.copyDisk(stale)
	c.restartNode(1 + 2 + 3 + 4 - dead - stale - lagging)
	c.waitUntilReady()
	c.scheduler.Advance(time.Second)
	c.stopNode(lagging)
	c.writeValue("new")
	c.stopNode(dead)
	c.stopNode(stale)
	require.NoError(t, c.startNode(stale, staleCopy))
	c.restartNode(lagging)

	c.scheduler.Advance(5 * time.Second)
	var reports []*wire.NodeReport
	for number := 1; number <= 4; number++ {
		if number != dead {
			reports = append(reports, c.getNode(number).GetStatus().Report)
		}
	}
	action := clusterstatus.Assemble(c.getNode(lagging).ClusterMap(), reports).Problems[0].Action
	assert.Contains(t, action, "`primakv recover --lost "+getAddress(dead)+"`")
	assert.Contains(t, action, "the disks of "+getAddress(lagging)+" cannot be verified")
	assert.NotRegexp(t, filledConfirmation, action)
	assert.Contains(t, action, "the logs on "+getAddress(stale)+" are provably old")
	assert.Contains(t, action, "add --accept-data-loss")

	var refusal *generation.DataLossError
	require.ErrorAs(t, c.tryRecoverUnconfirmed(dead), &refusal)
	assert.NotContains(t, refusal.UnconfirmedNodes, getAddress(stale))
	_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{ClosesLossyShards: true}), dead))
	require.ErrorAs(t, err, &refusal)
	require.Contains(t, refusal.Shards, keyspace.GroupID(1))
}
