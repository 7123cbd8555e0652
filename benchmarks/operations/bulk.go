package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/bench"
)

// measureBulk times the operations whose cost grows with the stored data: keyCount keys of 100 bytes.
func measureBulk(ctx context.Context, f *fixture, keyCount int64) error {
	result, err := bench.RunLoad(ctx, f.client, bench.Options{Keys: keyCount})
	if err := errors.Join(err, result.Err()); err != nil {
		return err
	}
	fmt.Printf("load %d keys: %.2f s\n", keyCount, result.DurationSeconds)
	expected, err := f.getChecksums(ctx)
	if err != nil {
		return err
	}
	backupPath := filepath.Join(f.directory, "backup.pkv")
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"backup", func() error { return f.runCommand(ctx, "backup", backupPath) }},
		{"restart all after kill -9", func() error { return f.restartCluster(ctx) }},
		{"rebuild a wiped node", func() error { return f.rebuildNode(ctx, nodeCount-1) }},
	} {
		if err := printDuration(step.name, step.run); err != nil {
			return err
		}
	}
	if err := errors.Join(f.checkChecksums(ctx, expected), f.cluster.Stop()); err != nil {
		return err
	}
	return runOnNewCluster(ctx, f.config, func(ctx context.Context, target *fixture) error {
		if err := printDuration("restore", func() error { return target.runCommand(ctx, "restore", backupPath) }); err != nil {
			return err
		}
		return target.checkChecksums(ctx, expected)
	})
}

func (f *fixture) runCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, f.executable, append(arguments, "--endpoints", f.cluster.Endpoints()[0])...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (f *fixture) restartCluster(ctx context.Context) (err error) {
	f.cluster.KillAll()
	for index := range nodeCount {
		err = errors.Join(err, f.cluster.Restart(index))
	}
	for index := 0; index < nodeCount && err == nil; index++ {
		err = f.waitUntilNodeIsReady(ctx, index)
	}
	return err
}

func (f *fixture) rebuildNode(ctx context.Context, index int) error {
	if err := errors.Join(f.cluster.Kill(index), os.RemoveAll(f.cluster.NodeDirectory(index)), f.cluster.Restart(index)); err != nil {
		return err
	}
	return f.waitUntilNodeIsReady(ctx, index)
}

// waitUntilNodeIsReady returns once every replica of a node votes.
func (f *fixture) waitUntilNodeIsReady(ctx context.Context, index int) error {
	for f.cluster.IsRunning(index) {
		if response, err := http.Get("http://" + f.cluster.Endpoints()[index] + "/readyz"); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return nil
			}
		}
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return fmt.Errorf("node %d exited", index+1)
}

// getChecksums returns one checksum per shard. It repeats while followers still apply.
func (f *fixture) getChecksums(ctx context.Context) (checksums []uint64, err error) {
	adminClient := f.cluster.DialAdmin()
	defer adminClient.Close()
	for attempt := 0; attempt < 3 && len(checksums) < shardCount; attempt++ {
		shards, readErr := adminClient.GetChecksums(ctx)
		if checksums, err = nil, errors.Join(readErr, sleep(ctx, time.Second)); err != nil {
			continue
		}
		for _, shard := range shards {
			if shard.IsConsistent() {
				checksums = append(checksums, shard.Replicas[0].Checksum)
			} else {
				err = fmt.Errorf("the replicas of shard %d differ: %v", shard.Shard, shard.Replicas)
			}
		}
	}
	return checksums, err
}

func (f *fixture) checkChecksums(ctx context.Context, expected []uint64) error {
	checksums, err := f.getChecksums(ctx)
	if err == nil && !slices.Equal(checksums, expected) {
		return fmt.Errorf("shard checksums are %x, expected %x", checksums, expected)
	}
	return err
}
