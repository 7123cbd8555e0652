package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/continuity/oracleclock"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// The coordinator of a restored node has lost the same time as its leaders, so only the oracle's response shows it.
func TestConditionFailsOnlyAfterAConfirmationIfTheOracleShowsLostTime(t *testing.T) {
	h := newHarness(t)
	var clock oracleclock.Clock
	h.leader.config.GetOracleClock = func() oracleclock.Clock { return clock }
	clock.Set(1000, h.loop.Now())
	h.leader.leader.confirmQueries()
	h.replicate()

	sendPrewrite := func(oracleTime oracleclock.Time) {
		key, group := []byte(localTag), h.leader.config.Group
		prewrite := &wire.PrewriteRequest{
			StartTs: 256, Primary: key, Participants: []uint32{group}, TtlMs: 50,
			Mutations: []*wire.Mutation{{Key: key}}, Conditions: []*wire.Condition{{Found: true}},
		}
		h.labels = []string{"prewrite"}
		h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, OracleTimeMs: 1000, Body: &wire.Request_Prewrite{Prewrite: prewrite}}, Responder: h})
		clock.Set(oracleTime, h.loop.Now())
		h.output = nil
		h.oracleCalls[len(h.oracleCalls)-1](512, nil)
	}
	sendPrewrite(1000)
	require.Len(t, h.output, 1)
	require.Contains(t, h.output[0], "CONDITION_FAILED")
	expected := h.output

	sendPrewrite(4000)
	require.Empty(t, h.output)
	h.replicate()
	require.Equal(t, expected, h.output)
}
