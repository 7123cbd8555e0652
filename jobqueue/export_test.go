package jobqueue

import (
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/catalog"
)

// SetRefreshTime makes the cached partition counts of client valid until refreshAt.
func (q *Queue) SetRefreshTime(client *primakv.Client, refreshAt time.Time) {
	q.getCluster(client).catalog.FinishLoad(refreshAt.Add(catalog.RefreshMargin - catalog.Lifetime))
}
