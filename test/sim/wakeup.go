package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/history"
)

// This file checks that no wake-up is lost. Each client enqueues jobs and runs a worker and a monitor
// that act only when a watch fires. After the faults, the workers must empty the queue and each monitor
// must have seen that. These transactions use keys of their own and are not part of the history.

const (
	jobPrefix = "job"
	// wakeupTimeout covers the longest delay of a job, one lost poll and the offers to dead clients. It is far
	// below the minute after which a leader examines a delayed entry again.
	wakeupTimeout = 10 * time.Second
)

var (
	jobRange             = coordinator.KeyRange{Start: []byte(jobPrefix), End: keyspace.PrefixEnd([]byte(jobPrefix))}
	jobPartitionPrefixes = []string{jobPrefix + "{0}", jobPrefix + "{1}"}
)

// startWaiters runs until the client dies.
func (c *client) startWaiters() {
	c.waitForJob()
	c.monitorJobs()
}

// runJobTxn calls body with a new transaction, once the oracle has answered.
func (c *client) runJobTxn(body func(*coordinator.Txn)) {
	var txn *coordinator.Txn
	// A primary on another shard makes the entry wait for a Finalize.
	txn = c.coordinator.Begin(coordinator.Options{Primary: []byte(drawKey(c.Rand(), "unwritten"))}, func(err error) {
		c.Post(func() {
			if err == nil {
				body(txn)
			} else {
				c.After(10*time.Millisecond, func() { c.runJobTxn(body) })
			}
		})
	})
}

// endJobTxn commits txn. While the workload runs, it sometimes stops short of that in any possible way.
func (c *client) endJobTxn(txn *coordinator.Txn, next func()) {
	done := func(error) { c.Post(next) }
	switch choice := c.Rand().IntN(8); {
	case c.sim.isWorkloadStopped || choice > 2:
		txn.Commit(done)
	case choice == 0:
		txn.Rollback(done)
	default:
		c.sim.coverage["wake-up: abandoned enqueue or claim"]++
		txn.Abandon(coordinator.AfterPartialPrewrite+coordinator.Phase(c.Rand().IntN(3)), done)
	}
}

func (c *client) scheduleEnqueue() {
	c.After(drawDuration(c.Rand(), 2*time.Second), func() {
		c.runJobTxn(func(txn *coordinator.Txn) {
			if c.sim.isWorkloadStopped {
				txn.Discard(errCancelled)
				return
			}
			dueAt := c.scheduler.Now() + drawOne(c.Rand(), []time.Duration{0, drawDuration(c.Rand(), 3*time.Second)})
			key := binary.BigEndian.AppendUint64([]byte(drawOne(c.Rand(), jobPartitionPrefixes)), uint64(dueAt))
			mustSucceed(txn.Put(key, nil))
			c.endJobTxn(txn, c.scheduleEnqueue)
		})
	})
}

func (c *client) waitForJob() {
	var conditions []coordinator.WatchCondition
	for _, prefix := range jobPartitionPrefixes {
		conditions = append(conditions, coordinator.NewPrefixCondition([]byte(prefix), int64(c.scheduler.Now())))
	}
	task := c.coordinator.Wait(conditions, func(index int, err error) {
		if errors.Is(err, errCancelled) || !c.sim.isWorkloadStopped && c.Rand().IntN(8) == 0 {
			c.sim.coverage["wake-up: cancelled or ignored"]++
			c.waitForJob()
			return
		}
		mustSucceed(err)
		c.claimJob(conditions[index].Range.Start)
	})
	if !c.sim.isWorkloadStopped && c.Rand().IntN(8) == 0 {
		c.After(drawDuration(c.Rand(), 200*time.Millisecond), func() { task.Cancel(errCancelled) })
	}
}

func (c *client) claimJob(prefix []byte) {
	due := coordinator.KeyRange{Start: prefix, End: binary.BigEndian.AppendUint64(prefix, uint64(c.scheduler.Now())+1)}
	c.runJobTxn(func(txn *coordinator.Txn) {
		collectEntries(txn, due, coordinator.ScanOptions{Limit: 1, SkipLocked: true}, func(entries []history.Entry, err error) {
			if err != nil || len(entries) == 0 {
				txn.Discard(errCancelled)
				c.waitForJob()
				return
			}
			c.sim.coverage["wake-up: job found"]++
			mustSucceed(txn.Delete([]byte(entries[0].Key)))
			c.endJobTxn(txn, c.waitForJob)
		})
	})
}

// monitorJobs keeps c.monitoredJobCount current.
func (c *client) monitorJobs() {
	c.runJobTxn(func(txn *coordinator.Txn) {
		collectEntries(txn, jobRange, coordinator.ScanOptions{}, func(entries []history.Entry, err error) {
			txn.Discard(errCancelled)
			if err != nil {
				c.After(10*time.Millisecond, c.monitorJobs)
				return
			}
			c.monitoredJobCount = len(entries)
			c.coordinator.Wait(txn.WatchConditions(jobRange), func(_ int, err error) {
				mustSucceed(err)
				c.sim.coverage["wake-up: change reported"]++
				c.monitorJobs()
			})
		})
	})
}

func (c *client) canReachCluster() bool { return !c.isDead && c.knowsRunningMachine() }

// waitForWakeups relies on the clients that have lived through the faults, if there are any.
func (s *simulation) waitForWakeups() error {
	if !slices.ContainsFunc(s.clients, (*client).canReachCluster) {
		s.operator.startWaiters()
	}
	if err := s.waitUntil(wakeupTimeout, s.checkWakeups); err != nil {
		return fmt.Errorf("lost wake-up: %w", err)
	}
	return nil
}

// checkWakeups requires that the queue is empty, and that every live monitor knows it.
func (s *simulation) checkWakeups() (err error) {
	s.runUntilDone(func(done func()) {
		s.operator.runJobTxn(func(txn *coordinator.Txn) {
			collectEntries(txn, jobRange, coordinator.ScanOptions{}, func(entries []history.Entry, scanErr error) {
				if err = scanErr; len(entries) > 0 {
					err = fmt.Errorf("no worker has claimed %q", entries)
				}
				txn.Discard(errCancelled)
				done()
			})
		})
	})
	for _, c := range s.clients {
		if err == nil && c.canReachCluster() && c.monitoredJobCount > 0 {
			err = fmt.Errorf("the monitor of %s still sees %d jobs", c.address, c.monitoredJobCount)
		}
	}
	return err
}
