package metadata

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/wire"
)

// A node can send reports and yet receive no entry, for example if its address cannot be dialed. Its groups then
// tolerate no further failure, so it is replaced like a node that is down.

// trackStalls adds elapsed to the stall time of each live node that has stalled in all of groups in which it is a
// voter, or that lags in one of them for lack of disk space, and resets that of the others.
func (l *leader) trackStalls(groups []*wire.GroupStatus, elapsed time.Duration) {
	isStalled, hasProgress, isLagging := map[uint32]bool{}, map[uint32]bool{}, map[uint32]bool{}
	for _, group := range groups {
		groupLeader := clusterstatus.GetLeader(group)
		for _, nodeID := range groupLeader.GetLaggingNodeIds() {
			isLagging[nodeID] = true
		}
		for _, nodeID := range groupLeader.GetVoterNodeIds() {
			if slices.Contains(groupLeader.StalledVoterNodeIds, nodeID) {
				isStalled[nodeID] = true
			} else {
				hasProgress[nodeID] = true
			}
		}
	}
	for _, node := range l.latestMap.Nodes {
		record := &l.nodes[node.Id-1]
		lacksSpace := isLagging[node.Id] && diskspace.GetLevel(record.report.GetDisk()) == diskspace.Exhausted
		if (isStalled[node.Id] && !hasProgress[node.Id] || lacksSpace) && l.isLive(node.Id) {
			record.stallTime += elapsed
		} else {
			record.stallTime = 0
		}
	}
}
