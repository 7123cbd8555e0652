package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// callShard sends request to the replica of shard 1 on m, and to no other.
func (s *simulation) callShard(m *machine, request *wire.Request) (response *wire.Response) {
	s.runUntilDone(func(done func()) {
		request.Group = 1
		s.operator.router.CallNode(m.address, request, 300*time.Millisecond, func(received *wire.Response) {
			response = received
			done()
		})
	})
	return response
}

// requestProvenTimestamp returns a timestamp that a leader accepts without asking the oracle.
func (s *simulation) requestProvenTimestamp(t *testing.T) (ts uint64, proof []byte) {
	s.runUntilDone(func(done func()) {
		request := &wire.Request{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}
		s.operator.router.Call(request, recoverDelay, func(response *wire.Response) {
			ts, _ = s.operator.router.ReadTimestamp(response)
			proof = response.CloneVT().TimestampProof
			done()
		})
	})
	require.NotZero(t, ts)
	return ts, proof
}

// No successor has been elected, so the oracle has not passed the restored leader's lease.
func TestRestoredLeaderServesNoStaleRead(t *testing.T) {
	for _, kind := range restoreKinds {
		t.Run(string(kind), func(t *testing.T) {
			violation := newSimulation(1, nil).runScript(func(s *simulation) error {
				s.settings.startsWithTwoNodes, s.settings.nodeCount, s.settings.replaceAfter = false, 5, time.Hour
				require.NoError(t, s.createCluster())
				require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
				s.scheduler.Advance(5 * time.Second)
				leader, lagging, key := s.listMembers(1)[0], s.listMembers(1)[1], []byte("key")
				for index := 0; keyspace.LocateKey(key, s.settings.shardCount) != 1; index++ {
					key = fmt.Append(nil, "key", index)
				}

				read := func(ts uint64, proof []byte) *wire.Response {
					return s.callShard(leader, &wire.Request{TimestampProof: proof, Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: ts, Keys: [][]byte{key}}}})
				}
				require.Nil(t, read(s.requestProvenTimestamp(t)).Error)
				s.scheduler.Advance(1500 * time.Millisecond) // The leader learns the clock of the current oracle.
				ts, proof := s.requestProvenTimestamp(t)
				reconnect := s.isolateMachines(leader)
				require.Nil(t, read(ts, proof).Error, "a read needs no quorum")
				reconnect()

				restore := s.snapshotMemory(leader)
				lagging.crash()
				ts, _ = s.requestProvenTimestamp(t)
				write := &wire.PrewriteRequest{StartTs: ts, Primary: key, Participants: []uint32{1}, OnePhase: true, TtlMs: 1000, Mutations: []*wire.Mutation{{Key: key, Value: []byte("new")}}}
				require.Nil(t, s.callShard(leader, &wire.Request{Body: &wire.Request_Prewrite{Prewrite: write}}).Error)
				ts, proof = s.requestProvenTimestamp(t)
				leader.crash()
				s.scheduler.Advance(3 * time.Second)

				restore(kind)
				s.isolateMachines(leader)
				responses := []*wire.Response{read(ts, proof), read(s.requestProvenTimestamp(t))}
				ts, proof = s.requestProvenTimestamp(t)
				s.operator = s.startClient()
				for index, response := range append(responses, read(ts, proof)) {
					if response.Error == nil && string(response.GetRead().Values[0].Value) != "new" {
						return fmt.Errorf("the restored leader has answered read %d without an acknowledged write", index)
					}
				}
				return nil
			})
			require.NoError(t, violation)
		})
	}
}

// The two remaining followers are still trusted and in the restored oracle's term, and a client asks them itself.
func TestRestoredOracleRepeatsNoTimestamp(t *testing.T) {
	require.NoError(t, newSimulation(1, nil).runScript(func(s *simulation) error {
		s.settings.startsWithTwoNodes, s.settings.nodeCount, s.settings.replaceAfter = false, 5, time.Hour
		require.NoError(t, s.createCluster())
		require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
		s.scheduler.Advance(5 * time.Second)
		getTimestamp := func() (ts uint64) {
			s.runUntilDone(func(done func()) {
				s.operator.router.ExpediteTimestamp()
				s.operator.router.GetTimestamp(0, time.Second, func(issued uint64, _ *wire.Error) {
					ts = issued
					done()
				})
			})
			return ts
		}
		members := s.listMembers(keyspace.MetadataGroup)
		require.Equal(t, s.findNode(members[0]).Id, members[0].findReplicaStatus(keyspace.MetadataGroup).LeaderNodeId)
		require.NotZero(t, getTimestamp())

		restore := s.snapshotMemory(members[0])
		forgottenTS := getTimestamp()
		require.NotZero(t, forgottenTS)
		for _, m := range members[:3] {
			m.crash()
		}
		s.scheduler.Advance(3 * time.Second)

		restore(clockContinues)
		s.runUntilDone(func(done func()) {
			ping := &wire.Request{Body: &wire.Request_Ping{Ping: new(wire.PingRequest)}}
			s.operator.router.Call(ping, time.Second, func(*wire.Response) { done() })
			s.isolateMachines(members[0])
		})
		if ts := getTimestamp(); ts != 0 && ts <= forgottenTS {
			return fmt.Errorf("the restored oracle has issued timestamp %d after %d", ts, forgottenTS)
		}
		return nil
	}))
}
