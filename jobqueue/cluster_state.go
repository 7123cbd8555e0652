package jobqueue

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// clusterState is the part of a Queue that is valid for only one cluster.
type clusterState struct {
	schedule    refreshSchedule
	countLoad   sharedRead
	refresher   partitionRefresher
	discovery   backgroundTask
	passedHeads passedHeadTable

	discoveredAt           atomic.Pointer[time.Time] // The start of the latest discovery that has succeeded, or nil.
	repeatedDiscovery      sharedRead
	repeatedDiscoveryWaits waitLimiter

	counterListing sharedRead
	// unlistedPartitions holds those that counterListing has skipped. It is nil until that has succeeded.
	unlistedPartitions atomic.Pointer[[]int]
	// counterReadLimiter keeps the readAllTenantCounters of many tenants from overloading the cluster.
	counterReadLimiter *rate.Limiter
}

// getClusterState takes nil for the unknown cluster of a Txn that is not of the Go client.
func (q *Queue) getClusterState(cluster *primakv.Client) *clusterState {
	var tag coordinator.ClusterTag
	if cluster != nil {
		tag = (*client.Client)(cluster).ClusterTag()
	}
	stored, exists := q.clusterStates.Load(tag)
	if !exists {
		stored, _ = q.clusterStates.LoadOrStore(tag, &clusterState{
			refresher:          partitionRefresher{waiterCounts: map[waiterGroup]int{}},
			counterReadLimiter: rate.NewLimiter(rate.Every(discoveryWaitTimeout), 1),
		})
	}
	return stored.(*clusterState)
}
