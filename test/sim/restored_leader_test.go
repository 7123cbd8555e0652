package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// No clock shows the restores in this file.

// runOnSettledCluster runs scenario on five nodes without load.
func runOnSettledCluster(t *testing.T, scenario func(s *simulation)) {
	require.NoError(t, newSimulation(1, nil).runScript(func(s *simulation) error {
		s.settings = settings{
			nodeCount: 5, shardCount: 5, loopCount: 2, memoryLimit: 64 << 20, syncLatency: time.Millisecond,
			replaceAfter: time.Hour, versionRetention: time.Minute, outcomeRetention: time.Hour,
		}
		s.network.minLatency, s.network.latency = 100*time.Microsecond, 200*time.Microsecond
		s.network.observer = newObserver(s.coverage, s.settings.shardCount)
		require.NoError(t, s.createCluster())
		require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
		s.scheduler.Advance(5 * time.Second)
		scenario(s)
		return nil
	}))
}

// callReplica sends request to m, and to no other node.
func (s *simulation) callReplica(m *machine, request *wire.Request) (response *wire.Response) {
	s.runUntilDone(func(done func()) {
		s.operator.router.CallNode(m.address, request, 300*time.Millisecond, func(received *wire.Response) {
			response = received.CloneVT()
			done()
		})
	})
	return response
}

// provenTimestamp is a timestamp that a shard's leader accepts without asking the oracle.
type provenTimestamp struct {
	ts    keyspace.Timestamp
	proof []byte
}

func newTimestampRequest() *wire.Request {
	return &wire.Request{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}
}

func (s *simulation) requestProvenTimestamp(t *testing.T) provenTimestamp {
	response := s.callReplica(s.listMembers(keyspace.MetadataGroup)[0], newTimestampRequest())
	require.Nil(t, response.Error)
	return provenTimestamp{response.GetTimestamps().First, response.TimestampProof}
}

// shardKey is a key of a shard whose leader does not run the oracle.
type shardKey struct {
	group  keyspace.GroupID
	key    []byte
	leader *machine
}

func (s *simulation) chooseShardKey() shardKey {
	for index := 0; ; index++ {
		key := fmt.Append(nil, "key", index)
		group := keyspace.LocateKey(key, s.settings.shardCount)
		if leader := s.listMembers(group)[0]; leader != s.listMembers(keyspace.MetadataGroup)[0] {
			return shardKey{group, key, leader}
		}
	}
}

// makeReadRequests returns each kind of request that a leader answers from the state of k alone, if k does not exist.
func (k shardKey) makeReadRequests(startTS keyspace.Timestamp, at provenTimestamp) map[string]*wire.Request {
	requests := map[string]*wire.Request{
		"read":       {Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: at.ts, Keys: [][]byte{k.key}}}},
		"early read": {Body: &wire.Request_Read{Read: &wire.ReadRequest{SinceTs: startTS, Keys: [][]byte{k.key}}}},
		"scan":       {Body: &wire.Request_Scan{Scan: &wire.ScanRequest{Ts: at.ts, Range: &wire.KeyRange{Start: k.key}, Limit: 1}}},
		"validation": {Body: &wire.Request_Validate{Validate: &wire.ValidateRequest{StartTs: startTS, CommitTs: at.ts, Keys: [][]byte{k.key}}}},
	}
	for _, request := range requests {
		request.Group, request.TimestampProof = k.group, at.proof
	}
	return requests
}

func (k shardKey) makeWrite(start provenTimestamp) *wire.Request {
	return &wire.Request{Group: k.group, TimestampProof: start.proof, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: start.ts, Primary: k.key, Participants: []uint32{k.group}, OnePhase: true, TtlMs: 1000,
		Mutations: []*wire.Mutation{{Key: k.key, Value: []byte("new")}},
	}}}
}

// forEachRestoreNetwork runs scenario with a restored leader that reaches its followers, and with one that reaches only clients.
func forEachRestoreNetwork(t *testing.T, scenario func(t *testing.T, s *simulation, setNetwork func(restored *machine))) {
	for _, isIsolated := range []bool{false, true} {
		t.Run(fmt.Sprint("isIsolated=", isIsolated), func(t *testing.T) {
			runOnSettledCluster(t, func(s *simulation) {
				scenario(t, s, func(restored *machine) {
					if isIsolated {
						s.isolateMachines(restored)
					}
				})
			})
		})
	}
}

// A request holds no time of its sender, so it also stands for one that the network has delayed since the snapshot, and
// for one from the restored node's own gateway.
func TestRestoredLeaderServesNoStaleRead(t *testing.T) {
	for _, kind := range []string{"read", "early read", "scan", "validation"} {
		for _, precedesSnapshot := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,precedesSnapshot=%t", kind, precedesSnapshot), func(t *testing.T) {
				forEachRestoreNetwork(t, func(t *testing.T, s *simulation, setNetwork func(*machine)) {
					k, readerStart := s.chooseShardKey(), s.requestProvenTimestamp(t)
					require.Nil(t, s.callReplica(k.leader, k.makeReadRequests(readerStart.ts, readerStart)["read"]).Error)
					writerStart, at := s.requestProvenTimestamp(t), s.requestProvenTimestamp(t)

					restore := s.snapshotMemory(k.leader)
					write := s.callReplica(k.leader, k.makeWrite(writerStart))
					require.Equal(t, wire.TxnState_COMMITTED, write.GetStatus().GetState())
					if !precedesSnapshot {
						at = s.requestProvenTimestamp(t)
					}
					require.Less(t, write.GetStatus().CommitTs, at.ts)
					restore(clockContinues)
					setNetwork(k.leader)
					response := s.callReplica(k.leader, k.makeReadRequests(readerStart.ts, at)[kind])
					require.NotNil(t, response.Error, "the leader has answered without the write: %v", response)
				})
			})
		}
	}
}

// The log does not change between the snapshot and the restore.
func TestRestoredLeaderCommitsNothingBelowAForgottenRead(t *testing.T) {
	runOnSettledCluster(t, func(s *simulation) {
		k, writerStart := s.chooseShardKey(), s.requestProvenTimestamp(t)
		at := s.requestProvenTimestamp(t)
		restore := s.snapshotMemory(k.leader)
		require.False(t, s.callReplica(k.leader, k.makeReadRequests(0, at)["read"]).GetRead().Values[0].Found)
		restore(clockContinues)
		s.callReplica(k.leader, k.makeWrite(writerStart))
		s.scheduler.Advance(5 * time.Second)

		var repeated *wire.Response
		s.runUntilDone(func(done func()) {
			s.operator.router.Call(k.makeReadRequests(0, at)["read"], recoveryTimeout, func(response *wire.Response) {
				repeated = response.CloneVT()
				done()
			})
		})
		require.Nil(t, repeated.Error)
		require.False(t, repeated.GetRead().Values[0].Found)
	})
}

func TestRestoredOracleRepeatsNoTimestamp(t *testing.T) {
	for _, forgottenCount := range []int{1, 2, 20} {
		t.Run(fmt.Sprint("forgottenCount=", forgottenCount), func(t *testing.T) {
			forEachRestoreNetwork(t, func(t *testing.T, s *simulation, setNetwork func(*machine)) {
				getTimestamp := func() (ts keyspace.Timestamp) {
					s.runUntilDone(func(done func()) {
						// Earlier releases let the client confirm the oracle for a batch of this size.
						for range 15 {
							s.operator.router.GetTimestamp(0, recoveryTimeout, func(keyspace.Timestamp, *wire.Error) {})
						}
						s.operator.router.GetTimestamp(0, recoveryTimeout, func(issued keyspace.Timestamp, _ *wire.Error) {
							ts = issued
							done()
						})
					})
					require.NotZero(t, ts)
					return ts
				}
				oracle, forgottenTS := s.listMembers(keyspace.MetadataGroup)[0], getTimestamp()
				restore := s.snapshotMemory(oracle)
				for range forgottenCount {
					forgottenTS = getTimestamp()
				}
				restore(clockContinues)
				setNetwork(oracle)
				require.Greater(t, getTimestamp(), forgottenTS)
			})
		})
	}
}

// The node's clock shows only a short pause. Its peers have received all that it sent.
func TestInstantRestoreUnderLoadKeepsTheHistorySerializable(t *testing.T) {
	forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
		s.settings.thinkTime, s.settings.workersPerClient = time.Millisecond<<s.scheduler.Rand().IntN(6), 8
		s.clients = append(s.clients, s.startWorkloadClient())
		s.scheduler.Advance(200 * time.Millisecond)
		restored := zones[0][0]
		restore := s.snapshotMemory(restored)
		s.scheduler.Advance(drawDuration(s.scheduler.Rand(), 50*time.Millisecond))
		restored.endpoint.kill(true)
		s.scheduler.Advance(s.network.latency)
		restore(clockJumps)
		s.scheduler.Advance(500 * time.Millisecond)
		s.settings.thinkTime = 2 * time.Second // The final transaction must not conflict.
		s.scheduler.Advance(time.Second)
		requireCommitWithin(t, s, commitTimeout)
	})
}
