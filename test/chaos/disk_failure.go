package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/primakv/primakv/test/diskfault/syncfault"
)

// This file holds the cases of disk-loss in which the disk of a running node fails.

// writeObservation is how long a shard without a majority of working disks is offered a write.
const writeObservation = time.Second

// fillDisk makes the target's writes fail, as on a full disk.
func (d *diskLoss) fillDisk() error {
	return d.failDisk(syscall.EFBIG, func(logSize int64) error {
		// The limit leaves room for the node's last messages.
		return limitFileSize(d.cluster.PID(d.target), uint64(logSize)+16<<10)
	})
}

// failSyncs makes the target's syncs fail while every commit of the first shard depends on them.
func (d *diskLoss) failSyncs() error {
	return d.failDisk(syscall.EIO, func(logSize int64) error {
		heal := d.isolateNodes(d.other)
		defer heal()
		if err := errors.Join(d.writeToAllShards(), d.injectSyncFault(logSize)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(d.ctx, writeObservation)
		defer cancel()
		if d.session.update(ctx, func(a *attempt) error { return a.appendToLists(d.listSentinels()[0]) }) == nil {
			return errors.New("shard 1 acknowledged a commit while one replica was isolated and another could not sync")
		}
		return nil
	})
}

// injectSyncFault returns once no sync of the target can succeed.
func (d *diskLoss) injectSyncFault(logSize int64) error {
	d.logger.Printf("fail the syncs of node %d", d.target+1)
	if err := syncfault.Inject(d.cluster.PID(d.target)); err != nil {
		return err
	}
	return d.waitUntil("the node's syncs fail", func(context.Context) error {
		if !d.cluster.IsRunning(d.target) {
			return nil
		}
		return d.checkTargetLog(logSize, syncfault.Confirmation)
	})
}

// failDisk calls inject with the size of the target's log file. The target must then stop and name
// cause, and the others must serve.
func (d *diskLoss) failDisk(cause syscall.Errno, inject func(logSize int64) error) error {
	logInfo, err := os.Stat(d.cluster.LogPath(d.target))
	if err != nil {
		return err
	}
	d.isExitExpected.Store(true)
	defer d.isExitExpected.Store(false)
	if err := inject(logInfo.Size()); err != nil {
		return err
	}
	err = d.waitUntil("the node with a failed disk stops", func(context.Context) error {
		if d.cluster.IsRunning(d.target) {
			return errors.New("it still runs")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(d.checkTargetLog(logInfo.Size(), "node stopped", cause.Error()), d.writeToAllShards(), d.restartNode(d.target))
}

// checkTargetLog requires each of expectedTexts in the target's log file after offset.
func (d *diskLoss) checkTargetLog(offset int64, expectedTexts ...string) error {
	log, err := os.ReadFile(d.cluster.LogPath(d.target))
	if err != nil {
		return err
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(string(log[offset:]), expected) {
			return fmt.Errorf("%s does not contain %q after offset %d", d.cluster.LogPath(d.target), expected, offset)
		}
	}
	return nil
}
