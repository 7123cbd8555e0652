package jobqueue

import (
	"bytes"
	"context"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
)

// The first version stored no partition count, but left a counter in every partition that it used. Each
// Queue scans the counters of the partitions above 0 at its first use of a cluster, and stores the counts that are missing.
// It then stores a marker, from which a Queue that cannot scan in an outage learns that the stored counts are complete.

const (
	// discoveryWaitTimeout bounds the delay of a Queue's first claims. The scan needs every shard.
	discoveryWaitTimeout = time.Second
	discoveryTimeout     = time.Minute
	// markerWriteTimeout bounds the delay of the discovery while the cluster accepts no writes.
	markerWriteTimeout = 5 * time.Second
)

// discoverPartitions starts the scan unless it runs or has succeeded. The scan has transactions of its
// own, since a read of counters would make txn conflict. Only the Go client can run them.
func (q *Queue) discoverPartitions(ctx context.Context, txn Txn) {
	if cluster := getClient(txn); cluster != nil {
		q.startDiscovery(cluster).wait(ctx, discoveryWaitTimeout)
	}
}

func (q *Queue) startDiscovery(cluster *primakv.Client) taskAttempt {
	return q.getClusterState(cluster).discovery.start(func() error { return q.storeMissingCounts(cluster) })
}

// repeatDiscovery starts another scan if the last successful one is older than partitionRefreshInterval. A gateway
// program with the first version's layout may have used further partitions since.
func (q *Queue) repeatDiscovery(ctx context.Context, cluster *primakv.Client) {
	state := q.getClusterState(cluster)
	if discoveredAt := state.discoveredAt.Load(); discoveredAt != nil && time.Since(*discoveredAt) >= partitionRefreshInterval {
		attempt := state.repeatedDiscovery.start(func() error { return q.storeMissingCounts(cluster) })
		state.repeatedDiscoveryWaits.runWaits(ctx, func(ctx context.Context) { attempt.wait(ctx, discoveryWaitTimeout) })
	}
}

func (q *Queue) storeMissingCounts(cluster *primakv.Client) error {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), discoveryTimeout)
	defer cancel()
	missingCounts := map[string]int{}
	err := cluster.View(ctx, func(txn *primakv.Txn) error {
		clear(missingCounts)
		keyRange := q.getDiscoveryRange()
		for pair, err := range txn.Scan(ctx, keyRange.Start, keyRange.End, primakv.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return err
			}
			q.recordCounterKey(missingCounts, pair.Key)
		}
		if len(missingCounts) == 0 {
			return nil
		}
		return q.scanPartitionCounts(ctx, txn, func(tenant string, storedCount int) {
			if storedCount >= missingCounts[tenant] {
				delete(missingCounts, tenant)
			}
		})
	})
	if err != nil {
		return err
	}
	for tenant, count := range missingCounts {
		q.partitions.raiseCount(tenant, count)
	}
	for tenant, count := range missingCounts {
		if err := cluster.Update(ctx, func(txn *primakv.Txn) error { return q.raiseStoredCount(ctx, txn, tenant, count) }); err != nil {
			return err
		}
	}
	// This Queue does not need the marker. After a failure, the discovery of the next Queue stores it.
	_ = q.storeDiscoveryMarker(ctx, cluster)
	q.getClusterState(cluster).discoveredAt.Store(&startedAt)
	return nil
}

func (q *Queue) storeDiscoveryMarker(ctx context.Context, cluster *primakv.Client) error {
	ctx, cancel := context.WithTimeout(ctx, markerWriteTimeout)
	defer cancel()
	return cluster.Update(ctx, func(txn *primakv.Txn) error {
		if isStored, err := q.hasDiscoveryMarker(ctx, txn); err != nil || isStored {
			return err
		}
		// listRecords of a queue with an overlapping prefix skips only values of integerSize bytes.
		return txn.Put(q.encodeDiscoveryMarkerKey(), binary.LittleEndian.AppendUint64(nil, 1))
	})
}

// hasDiscoveryMarker reports whether the partition counts in the snapshot of txn include those of a finished discovery.
func (q *Queue) hasDiscoveryMarker(ctx context.Context, txn Txn) (bool, error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.encodeDiscoveryMarkerKey()})
	return err == nil && values[0] != nil, err
}

func (q *Queue) getCounterPrefix() string { return q.config.Prefix + "{" + string(kindCounter) }

// getDiscoveryRange returns the range of the counters of the partitions above 0.
func (q *Queue) getDiscoveryRange() coordinator.KeyRange {
	prefix := q.getCounterPrefix()
	return coordinator.KeyRange{Start: []byte(prefix + "1"), End: primakv.PrefixEnd([]byte(prefix + "9"))}
}

// recordCounterKey raises the entry of its tenant in usedCounts above the partition of key, which is in getDiscoveryRange.
func (q *Queue) recordCounterKey(usedCounts map[string]int, key []byte) {
	if tenant, partition, ok := decodeCounterKey(key[len(q.getCounterPrefix()):]); ok {
		usedCounts[tenant] = max(usedCounts[tenant], partition+1)
	}
}

// decodeCounterKey decodes PARTITION ":" TENANT "}" STATE. It returns false for another queue's key.
func decodeCounterKey(suffix []byte) (tenant string, partition int, ok bool) {
	digits, rest, _ := bytes.Cut(suffix, []byte(":"))
	name, kind, _ := bytes.Cut(rest, []byte("}"))
	partition, err := strconv.Atoi(string(digits))
	return string(name), partition, err == nil && partition < MaxPartitionCount && len(name) > 0 && len(kind) == 1
}
