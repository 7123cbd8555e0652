package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

func (r *latencyRun) listDesiredMachines(group keyspace.GroupID) (machines []*machine) {
	clusterMap := r.findCurrentMap()
	for _, nodeID := range clusterMap.Groups[group].NodeIds {
		machines = append(machines, r.findMachine(placement.FindNode(clusterMap, nodeID).Address))
	}
	return machines
}

func TestNodeWithoutRouteToOracleDoesNotLead(t *testing.T) {
	r := startLatencyRun(t, 1, 8, 1)
	victim := r.findLeader(1)
	cutFromMetadata := func() (heals []func()) {
		for _, m := range r.listDesiredMachines(keyspace.MetadataGroup) {
			require.NotSame(t, victim, m)
			heals = append(heals, r.cutBetween(victim, m))
		}
		return heals
	}
	requireBlocked := func() {
		health := victim.node.GetStatus().Report.Health
		require.Equal(t, wire.HealthCondition_HEALTH_BLOCKED, health.Condition)
		require.Equal(t, wire.DelayCause_DELAY_ORACLE, health.Cause)
		require.False(t, victim.node.GetStatus().IsReady)
		require.NotSame(t, victim, r.findLeader(1))
	}
	heals := cutFromMetadata()
	r.scheduler.Advance(6 * time.Second)
	requireBlocked()

	termCount := len(r.network.observer.groups[1].leaders)
	victim.killProcess()
	victim.start()
	heals = append(heals, cutFromMetadata()...)
	r.requireRecovery(15 * time.Second)
	requireBlocked()
	require.Len(t, r.network.observer.groups[1].leaders, termCount)

	for _, heal := range heals {
		heal()
	}
	r.scheduler.Advance(15 * time.Second)
	require.Same(t, victim, r.findLeader(1))
}

func TestOutageOfOracleMovesNoShardLeadership(t *testing.T) {
	r := startLatencyRun(t, 1, 8, 1)
	termCount := len(r.network.observer.groups[1].leaders)
	stopped := slices.DeleteFunc(r.listDesiredMachines(keyspace.MetadataGroup), func(m *machine) bool { return slices.Contains(r.listDesiredMachines(1), m) })
	for _, m := range stopped {
		m.killProcess()
	}
	r.scheduler.Advance(8 * time.Second)
	for _, m := range stopped {
		m.start()
	}
	r.scheduler.Advance(8 * time.Second)
	require.Len(t, r.network.observer.groups[1].leaders, termCount)
}

func TestClientsCommitWithoutLinkToOneNode(t *testing.T) {
	forEachVictim(t, "blocked link", func(t *testing.T, r *latencyRun, victim *machine) {
		isCut := func(from, to int) bool {
			isSender := func(c *client) bool { return c.endpoint == r.network.endpoints[from] }
			return slices.ContainsFunc(r.senders[:], isSender) && r.network.endpoints[to] == victim.endpoint
		}
		r.cutLinks(func(from, to int) bool { return isCut(from, to) || isCut(to, from) })
		electionCount := r.coverage["raft: new leader"]
		r.requireRecovery(6 * time.Second)
		require.Equal(t, electionCount, r.coverage["raft: new leader"])
	})
}
