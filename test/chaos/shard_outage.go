package chaos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/wire"
)

const outageBaselineDuration = 3 * time.Second

// runShardOutage isolates all replicas of one shard. One workload uses every shard, and another
// avoids the isolated nodes.
func runShardOutage(r *run) error {
	status, err := r.getStatus()
	if err != nil {
		return err
	}
	shardIndex, err := r.chooseOutageShard(status)
	if err != nil {
		return err
	}
	nodes, tags := r.listReplicaNodes(status, status.Shards[shardIndex]), findShardTags(r.ShardCount)
	config := r.newWorkloadConfig("avoiding", steadyMix, r.Rate)
	config.Layout.Tags = nil
	for index, shard := range status.Shards {
		if r.survivesOutage(status, shard, nodes) {
			config.Layout.Tags = append(config.Layout.Tags, tags[index])
		}
	}
	if len(config.Layout.Tags) == 0 {
		return fmt.Errorf("every shard depends on the nodes of shard %d: use more nodes", shardIndex+1)
	}
	avoiding := r.startWorkload(config)
	touching := r.startWorkload(r.newWorkloadConfig("touching", fullMix, max(r.Rate/2, 1)))
	if err := sleep(r.ctx, outageBaselineDuration); err != nil {
		return err
	}

	start, heal := readClock(), r.isolateNodes(nodes...)
	err = r.checkClearFailure(r.keyPrefix+"probe/"+config.Layout.Tags[0], r.keyPrefix+"probe/"+tags[shardIndex])
	err = errors.Join(err, sleep(r.ctx, start+r.Duration-readClock()))
	end := readClock()
	heal()
	err = errors.Join(err, r.measureLockCleanup(end), sleep(r.ctx, time.Second))

	r.stopWorkloads()
	r.addFigure("avoiding_p99_before_ms", avoiding.samples.selectScheduled(start-outageBaselineDuration*2/3, start).computePercentile(99))
	r.addFigure("avoiding_p99_during_ms", avoiding.samples.selectScheduled(start, end).computePercentile(99))
	r.addFigure("avoiding_failed", float64(avoiding.samples.countFailed()))
	r.addFigure("touching_failed", float64(touching.samples.countFailed()))
	return err
}

// chooseOutageShard returns the index of a shard whose nodes the oracle does not depend on.
func (r *run) chooseOutageShard(status *wire.ClusterStatus) (int, error) {
	for _, index := range r.random.Perm(r.ShardCount) {
		if r.survivesOutage(status, status.Metadata, r.listReplicaNodes(status, status.Shards[index])) {
			return index, nil
		}
	}
	return 0, errors.New("the metadata group depends on the nodes of every shard: use more nodes")
}

// survivesOutage reports whether group keeps its leader and a majority without nodes.
func (r *run) survivesOutage(status *wire.ClusterStatus, group *wire.GroupStatus, nodes []int) bool {
	remaining := slices.DeleteFunc(r.listReplicaNodes(status, group), func(node int) bool { return slices.Contains(nodes, node) })
	return 2*len(remaining) > len(group.NodeIds) && slices.Contains(remaining, slices.Index(r.Endpoints, group.LeaderAddress))
}

// checkClearFailure requires that a transaction without a deadline fails with ErrUnavailable.
func (r *run) checkClearFailure(healthyKey, unreachableKey string) error {
	start := readClock()
	a, err := r.session.begin(r.ctx)
	if err != nil {
		return err
	}
	err = r.session.runBody(a, func(a *attempt) error {
		return errors.Join(a.appendToLists(healthyKey), a.addToCounter(unreachableKey, 1))
	})
	if err != nil {
		return fmt.Errorf("read a healthy shard during the outage: %w", err)
	}
	if err := r.session.commit(a); !errors.Is(err, primakv.ErrUnavailable) {
		return errors.Join(errors.New("a commit on the unreachable shard did not fail with ErrUnavailable"), err)
	}
	r.raiseDuration("unavailable_error_ms", start)
	return nil
}

// measureLockCleanup waits for the locks of the transactions that have started so far.
func (r *run) measureLockCleanup(start time.Duration) error {
	marker, err := r.session.begin(r.ctx)
	if err != nil {
		return err
	}
	if err := marker.txn.Rollback(r.ctx); err != nil {
		return err
	}
	_, err = r.waitUntilUnlocked(r.keyPrefix, marker.record.StartTS)
	r.raiseDuration("locks_gone_ms", start)
	return err
}
