package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// filteringEndpoint is the client's endpoint, for which cluster.dropsRequest applies too.
type filteringEndpoint struct{ endpoint }

func (e filteringEndpoint) SendRequest(address string, request *wire.Request) {
	if e.dropsRequest == nil || !e.dropsRequest(request) {
		e.endpoint.SendRequest(address, request)
	}
}

func startClusterWithDeadNode(t *testing.T) *cluster {
	c := startCluster(t, 3, 1, Config{})
	c.writeValue("old")
	c.stopNode(3)
	c.scheduler.Advance(10 * time.Second)
	c.client = router.New(router.Config{Loop: c.scheduler, Sender: filteringEndpoint{endpoint{cluster: c}}, Seeds: []string{getAddress(1), getAddress(2)}})
	return c
}

func (c *cluster) isFrozen(number int) bool {
	return len(c.getNode(number).identity.record.Promises) > 0
}

// interruptRecovery runs `recover --lost 3` until its StartGenerationRequest has reached only startedNumbers, and returns the others' requests.
func (c *cluster) interruptRecovery(startedNumbers ...int) (droppedByNumber map[int]*wire.Request) {
	droppedByNumber = map[int]*wire.Request{}
	c.dropsRequest = func(request *wire.Request) bool {
		for number := 1; number <= 2; number++ {
			if start := request.GetAdmin().GetRecovery().GetStart(); start != nil && start.ProcessId == c.getNode(number).getProcessID() && !slices.Contains(startedNumbers, number) {
				droppedByNumber[number] = request.CloneVT()
				return true
			}
		}
		return false
	}
	run := c.startRecovery(generation.Config{}, 3)
	c.waitUntil(networkDelay, func() bool { return len(droppedByNumber) == 2-len(startedNumbers) })
	c.scheduler.Advance(time.Second)
	run.Cancel(errRunCancelled)
	c.dropsRequest = nil
	return droppedByNumber
}

func TestClusterResumesAfterAnInterruptedRecover(t *testing.T) {
	for delay := networkDelay; ; delay += max(networkDelay, delay/4) {
		c := startClusterWithDeadNode(t)
		run := c.startRecovery(generation.Config{}, 3)
		if c.scheduler.Advance(delay); run.isDone {
			require.NoError(t, run.err)
			return
		}
		run.Cancel(errRunCancelled)
		c.scheduler.Advance(time.Minute)
		require.Nil(t, c.callLeader(newTimestampRequest()).Error, "after %v", delay)
		require.False(t, c.getStatus().IsRecoveryUnfinished, "after %v", delay)
		require.Equal(t, "old", c.readValue())
		c.writeValue("new")
	}
}

func TestTakeoverBeforeTheStartRetiresNoNode(t *testing.T) {
	for _, restartedNumbers := range [][]int{nil, {1}, {2}} {
		c := startClusterWithDeadNode(t)
		c.interruptRecovery()
		for _, number := range restartedNumbers {
			c.restartNode(number)
		}
		c.scheduler.Advance(time.Minute)
		c.restartNode(3)
		require.Zero(t, c.waitUntilReady().Generation)
		require.Equal(t, "old", c.readValue())
	}
}

func TestClusterResumesAfterAnInterruptedRecoverAndARestartOfAllSurvivors(t *testing.T) {
	for _, startedNumbers := range [][]int{nil, {1, 2}} {
		c := startClusterWithDeadNode(t)
		if startedNumbers == nil {
			c.interruptRecovery()
		} else {
			c.interruptRecoveryAfterTheStart()
		}
		c.restartNode(1)
		c.restartNode(2)
		c.scheduler.Advance(time.Minute)
		require.Nil(t, c.callLeader(newTimestampRequest()).Error)
		require.False(t, c.getStatus().IsRecoveryUnfinished)
		require.Equal(t, "old", c.readValue())
		c.writeValue("new")
	}
}

func isRecoveryUpdate(request *wire.Request) bool {
	return request.GetAdmin().GetUpdateRecovery() != nil
}

// interruptRecoveryAfterTheStart runs `recover --lost 3` until both survivors run its generation, whose shards are closed.
func (c *cluster) interruptRecoveryAfterTheStart() {
	c.dropsRequest = isRecoveryUpdate
	run := c.startRecovery(generation.Config{}, 3)
	c.scheduler.Advance(5 * time.Second)
	require.NotZero(c.t, c.getNode(1).ClusterMap().Generation)
	run.Cancel(errRunCancelled)
	c.dropsRequest = nil
}

// requireEndOrUnconfirmedNode reports whether the recovery has ended. It may wait only for the operator's confirmation of a node.
func (c *cluster) requireEndOrUnconfirmedNode() bool {
	c.t.Helper()
	if !c.isFrozen(1) && !c.isFrozen(2) && c.getNode(1).ClusterMap().PendingRecovery == nil {
		return true
	}
	var refusal *generation.DataLossError
	require.ErrorAs(c.t, c.tryRecoverUnconfirmed(3), &refusal)
	require.NotEmpty(c.t, refusal.UnconfirmedNodes)
	return false
}

func TestClusterResumesAfterAnInterruptedTakeover(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += max(networkDelay, delay/2) {
		for number := 1; number <= 2; number++ {
			c := startClusterWithDeadNode(t)
			c.interruptRecoveryAfterTheStart()
			c.waitUntil(networkDelay, func() bool { return c.isFrozen(1) })
			c.scheduler.Advance(delay)
			c.restartNode(number)
			c.scheduler.Advance(3 * time.Minute)
			require.False(t, c.isFrozen(1) || c.isFrozen(2), "node %d has restarted after %v", number, delay)
			if !c.requireEndOrUnconfirmedNode() {
				require.NoError(t, c.tryRecover(3))
			}
			require.Equal(t, "old", c.readValue(), "node %d has restarted after %v", number, delay)
		}
	}
}

func TestTakeoversThatAlwaysFailBecomeRare(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.interruptRecoveryAfterTheStart()
	firstGeneration := c.getNode(1).ClusterMap().Generation
	c.dropsRequest = func(request *wire.Request) bool {
		if update := request.GetAdmin().GetUpdateRecovery(); update != nil {
			update.Change = &wire.RecoveryUpdate_AddLossyShards{AddLossyShards: &wire.ShardList{Shards: []keyspace.GroupID{99}}} // No such shard exists.
		}
		return false
	}
	c.scheduler.Advance(10 * time.Minute)
	require.NotNil(t, c.getNode(1).ClusterMap().PendingRecovery)
	require.InDelta(t, 4, c.getNode(1).ClusterMap().Generation-firstGeneration, 2)
}

func TestTakeoverCompletesARecoveryThatOneNodeHasStarted(t *testing.T) {
	for number := 1; number <= 2; number++ {
		c := startClusterWithDeadNode(t)
		c.interruptRecovery(number)
		c.scheduler.Advance(time.Minute)
		require.Equal(t, "old", c.readValue())
		c.writeValue("new")
		c.restartNode(3)
		c.requireRetirement(3)
	}
}

func TestTakeoverWaitsForASurvivorThatMayHaveStarted(t *testing.T) {
	c := startClusterWithDeadNode(t)
	dropped := c.interruptRecovery(2)
	c.isPartitioned = func(address, _ string) bool { return address == getAddress(2) }
	c.scheduler.Advance(2 * time.Minute)
	require.True(t, c.isFrozen(1))
	require.Equal(t, wire.ErrorCode_CONFLICT, c.callNode(1, dropped[1]).Error.GetCode(), "a delayed start of the revoked run")

	c.isPartitioned = nil
	c.scheduler.Advance(time.Minute)
	c.writeValue("new")
}

func TestTakeoverWithdrawsNothingBesideAWipedSurvivor(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.interruptRecovery(2)
	c.startEmptyNode(2)
	c.scheduler.Advance(time.Minute)
	require.True(t, c.isFrozen(1))
}

func TestSlowRecoverIsNotTakenOver(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.dropsRequest = isRecoveryUpdate
	run := c.startRecovery(generation.Config{}, 3)
	c.scheduler.Advance(2 * time.Minute)
	require.False(t, run.isDone)
	c.dropsRequest = nil
	result, err := c.finishRecovery(run)
	require.NoError(t, err)
	c.scheduler.Advance(time.Minute)
	require.Equal(t, result.Generation, c.getStatus().Generation)
}

func TestTakeoverAcceptsNoDataLoss(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.restartNode(1)
	run := c.startRecovery(generation.Config{AcceptsDataLoss: true}, 2, 3)
	c.waitUntil(networkDelay/2, func() bool { return c.getNode(1).ClusterMap().Generation != 0 })
	run.Cancel(errRunCancelled)
	c.scheduler.Advance(2 * time.Minute)
	require.True(t, c.getStatus().IsRecoveryUnfinished)
	require.Equal(t, []keyspace.GroupID{1}, c.recoverWithLoss().LossyShards)
}

// Only the audit shows that shard 1 has lost a commit, so a takeover would start another generation.
func TestRecoverThatLeavesAShardClosedIsNotTakenOver(t *testing.T) {
	c := startCluster(t, 11, 2, Config{})
	c.dropsRequest = func(request *wire.Request) bool { // A reported commit would show the loss before the audit.
		for _, replica := range request.GetAdmin().GetReport().GetReplicas() {
			replica.Status.CommitTerm = 0
		}
		return false
	}
	dead := c.loseCommitOfShard()
	result, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), dead))
	require.Equal(t, &generation.DataLossError{Shards: []keyspace.GroupID{1}, AreClosed: true}, err)
	c.scheduler.Advance(2 * time.Minute)
	require.Equal(t, result.Generation, c.getStatus().Generation)
}

func TestRecoverThatRefusesBeforeItClosesAShardIsNotTakenOver(t *testing.T) {
	c := startCluster(t, 11, 2, Config{})
	expectedGeneration := c.getStatus().Generation
	dead := c.loseCommitOfShard()
	_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), dead))
	require.Equal(t, &generation.DataLossError{Shards: []keyspace.GroupID{1}, AreClosed: false}, err)
	c.scheduler.Advance(2 * time.Minute)
	require.Equal(t, expectedGeneration, c.getStatus().Generation)
}

// loseCommitOfShard leaves shard 1 a stale copy and a lagging replica, and returns the node number of its third, dead member.
func (c *cluster) loseCommitOfShard() int {
	dead, stale, lagging := c.listShardMembers()
	staleCopy := c.copyDisk(stale)
	c.stopNode(lagging)
	c.scheduler.Advance(time.Minute)
	c.stopNode(dead)
	c.stopNode(stale)
	require.NoError(c.t, c.startNode(stale, staleCopy))
	c.restartNode(lagging)
	return dead
}

// The command, its takeovers and a returning lost node run beside each other, while links fail and the survivors restart.
func TestTakeoversAcrossPartitionsLoseNoWrite(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := startClusterWithDeadNode(t), rand.New(rand.NewPCG(seed, 0))
			isOperatorCutOff, possibleValues := false, []string{"old"}
			// The operator's link first fails after this many requests from the first freeze on.
			requestsUntilCutOff, hasFrozen := 1+random.IntN(10), false
			dropsRequest := func(request *wire.Request) bool {
				if hasFrozen = hasFrozen || request.GetAdmin().GetRecovery().GetFreeze() != nil; hasFrozen {
					requestsUntilCutOff--
					isOperatorCutOff = isOperatorCutOff || requestsUntilCutOff == -1
				}
				return isOperatorCutOff && (request.GetAdmin() != nil || request.GetSettlement() != nil)
			}
			c.client = router.New(router.Config{Loop: c.scheduler, Sender: lossyEndpoint{endpoint{cluster: c}, dropsRequest}, Seeds: []string{getAddress(1), getAddress(2)}})
			run := c.startRecovery(generation.Config{}, 3)
			c.scheduler.Advance(time.Second)
			for step := range 12 {
				c.isPartitioned = nil
				if isolated := getAddress(1 + random.IntN(5)); random.IntN(3) > 0 {
					c.isPartitioned = func(first, second string) bool { return first == isolated && second != first }
				}
				switch number := 1 + random.IntN(12); {
				case number <= 3:
					c.restartNode(number)
				case number <= 5:
					isOperatorCutOff = !isOperatorCutOff
				}
				c.scheduler.Advance(time.Duration(random.Int64N(int64(20 * time.Second))))
				if c.getNode(3).failure != nil {
					c.stopNode(3)
				}
				value := fmt.Sprint(step)
				if possibleValues = append(possibleValues, value); c.tryWriteValue(value) {
					possibleValues = []string{value}
				}
			}
			run.Cancel(errRunCancelled)
			c.isPartitioned, isOperatorCutOff, requestsUntilCutOff = nil, false, -1
			c.stopNode(3)
			c.scheduler.Advance(5 * time.Minute)
			c.requireEndOrUnconfirmedNode()
			require.NoError(t, c.tryRecover(3))
			require.Contains(t, possibleValues, c.readValue())
		})
	}
}

// lossyEndpoint is the endpoint of a client that loses the requests for which dropsRequest returns true.
type lossyEndpoint struct {
	endpoint
	dropsRequest func(*wire.Request) bool
}

func (e lossyEndpoint) SendRequest(address string, request *wire.Request) {
	if !e.dropsRequest(request) {
		e.endpoint.SendRequest(address, request)
	}
}

// tryWriteValue reports whether shard 1 has acknowledged value within 2 s.
func (c *cluster) tryWriteValue(value string) bool {
	call := func(request *wire.Request) *wire.Response {
		return c.awaitResponse(func(done func(*wire.Response)) { c.client.Call(request, time.Second, done) })
	}
	timestamps := call(newTimestampRequest())
	return timestamps.Error == nil && call(c.newPrewriteRequest(1, timestamps.GetTimestamps().First, value, 1)).Error == nil
}

// Only the operator can confirm a survivor that has restarted before it could elect a leader in the new generation.
func TestClusterResumesAfterARestartDuringTheStartOfAGeneration(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.interruptRecovery(1)
	c.restartNode(1)
	c.restartNode(2)
	c.scheduler.Advance(2 * time.Minute)
	var violation error
	if !c.requireEndOrUnconfirmedNode() {
		violation = errors.New("the recovery is unfinished 2 minutes after the restarts")
	}
	knownbug.Expect(t, violation)

	require.NoError(t, c.tryRecover(3))
	require.Equal(t, "old", c.readValue())
}
