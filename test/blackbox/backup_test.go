package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

// backup is the summary of one successful "primakv backup".
type backup struct {
	Path              string
	SnapshotTS        json.Number `json:"snapshot_ts"` // It is a string from 2^53 on.
	invoked, returned time.Duration
}

// takeBackups takes backups until done ends. One that fails in an outage must leave no file.
func takeBackups(done context.Context, c *cluster) (backups []backup) {
	for index := 0; done.Err() == nil; index++ {
		b := backup{Path: filepath.Join(c.directory, fmt.Sprintf("backup-%d.pkv", index)), invoked: getElapsedTime()}
		result := c.run("backup", "--json", b.Path)
		b.returned = getElapsedTime()
		if result.exitCode == 0 && json.Unmarshal([]byte(result.stdout), &b) == nil {
			backups = append(backups, b)
		} else if _, err := os.Stat(b.Path); err == nil {
			c.t.Errorf("backup failed with %+v, but created %s", result, b.Path)
		}
		select {
		case <-done.Done():
		case <-time.After(*loadDuration / 8):
		}
	}
	return backups
}

// restoreBackup restores b to another shard count, and returns its content as a scan of the source cluster.
func restoreBackup(t *testing.T, b backup) *txnRecord {
	target := startCluster(t, 3, 3)
	target.mustRun("restore", b.Path)
	r := scanAllKeys(t, target.openClient())
	snapshotTS, err := strconv.ParseUint(b.SnapshotTS.String(), 10, 64)
	requireNoError(t, err)
	r.Workload, r.ID.StartTS, r.Invoked, r.Returned = "restored backup", snapshotTS, b.invoked, b.returned
	return r
}
