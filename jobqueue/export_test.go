package jobqueue

import (
	"context"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/catalog"
)

// SetRefreshTime makes the cached partition counts of client valid until refreshAt.
func (q *Queue) SetRefreshTime(client *primakv.Client, refreshAt time.Time) {
	q.getCluster(client).catalog.FinishLoad(refreshAt.Add(catalog.RefreshMargin - catalog.Lifetime))
}

// AuditJobs returns the step of Repair that follows an audit at the current snapshot.
func (q *Queue) AuditJobs(ctx context.Context, client *primakv.Client) (repairSuspects func() error, err error) {
	var audit queueAudit
	err = client.View(ctx, func(txn *primakv.Txn) (err error) {
		audit, err = q.auditQueue(ctx, txn)
		return err
	})
	return func() error { return q.repairSuspects(ctx, client, audit.suspects) }, err
}

// DiscoverPartitions runs the task that RequeueStalled starts for partition 0.
func (q *Queue) DiscoverPartitions(ctx context.Context, client *primakv.Client) error {
	return q.storeLegacyPartitionCounts(ctx, client)
}
