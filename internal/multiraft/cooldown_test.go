package multiraft

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxCooldown is the longest documented wait of a preferred node that was slow.
	maxCooldown = 320 * time.Second
	// cooldownMargin covers the 20 s for which past stalls still restart a cooldown.
	cooldownMargin = 25 * time.Second
)

// waitUntilConvergedAfterCooldowns is waitUntilConverged after random faults, which can make a node slow repeatedly.
// Only the return of a leadership may take longer, and only while the preferred node is in its cooldown.
func (c *testCluster) waitUntilConvergedAfterCooldowns() {
	c.t.Helper()
	deadline, waitingCount := c.Now()+maxCooldown+cooldownMargin, 0
	c.waitUntil(time.Minute, func() bool {
		waitingCount = 0
		for index := range c.clusterMap.Groups {
			if group := keyspace.GroupID(index); c.awaitsCooldown(group) {
				waitingCount++
			} else if !c.isConverged(group) {
				return false
			}
		}
		return true
	})
	if waitingCount > 0 {
		c.waitUntil(deadline-c.Now(), func() bool {
			return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
				return node.process != nil && c.getHealth(node.id).GetCondition() == wire.HealthCondition_HEALTH_COOLDOWN
			})
		})
		c.waitUntilConverged()
	}
}

// awaitsCooldown reports whether group has converged under a leader that knows the preferred node to be in its cooldown.
func (c *testCluster) awaitsCooldown(group keyspace.GroupID) bool {
	leaderID, preferredID := c.findLeader(group), c.clusterMap.Groups[group].NodeIds[0]
	return leaderID != 0 && leaderID != preferredID && c.areReplicasConverged(group, c.getReplica(leaderID, group)) &&
		c.getNode(leaderID).process.host.health.GetCondition(preferredID) == wire.HealthCondition_HEALTH_COOLDOWN
}
