package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench"
)

// startPrimaKV starts a cluster with default settings.
func startPrimaKV(ctx context.Context, c *config, servers *serverGroup) (connection, error) {
	executable, err := locatePrimaKV(ctx, c, servers)
	if err != nil {
		return connection{}, err
	}
	if err := servers.startServer("local", executable, "local", "--data-dir", "cluster", "--nodes", strconv.Itoa(replicaCount),
		"--shards", strconv.Itoa(c.shardCount), "--base-port", strconv.Itoa(c.basePort)); err != nil {
		return connection{}, err
	}
	if err := servers.waitUntilReady(ctx, func(context.Context) error {
		output, err := os.ReadFile(filepath.Join(servers.directory, "local.log"))
		if err == nil && !bytes.Contains(append([]byte("\n"), output...), []byte("\nready")) {
			return errors.New(`"primakv local" has not printed its ready line`)
		}
		return err
	}); err != nil {
		return connection{}, err
	}
	client, err := primakv.Open(ctx, primakv.Config{Endpoints: []string{servers.getAddress(0)}})
	return connection{
		runClaim: func(ctx context.Context, options bench.Options) (bench.Result, error) {
			return bench.RunClaim(ctx, client, options)
		},
		close: func() { client.Close() },
	}, err
}

// locatePrimaKV returns the binary given by -primakv, or builds the one that matches the client.
func locatePrimaKV(ctx context.Context, c *config, servers *serverGroup) (string, error) {
	if c.primakvPath != "" {
		return filepath.Abs(c.primakvPath)
	}
	checkout, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/primakv/primakv").Output()
	if err != nil {
		return "", fmt.Errorf("find the PrimaKV checkout (run inside it, or pass -primakv): %w", err)
	}
	executable := filepath.Join(servers.directory, "primakv")
	return executable, servers.runCommand(ctx, "go", "build", "-C", string(bytes.TrimSpace(checkout)), "-o", executable, "./cmd/primakv")
}
