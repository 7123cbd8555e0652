package main

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench"
)

// startPrimaKV starts a cluster with default settings.
func startPrimaKV(ctx context.Context, c *config, servers *serverGroup) (*primakv.Client, error) {
	executable, err := locatePrimaKV(ctx, c, servers)
	if err != nil {
		return nil, err
	}
	if err := servers.startServer("local", executable, "local", "--data-dir", "cluster", "--nodes", strconv.Itoa(replicaCount),
		"--shards", strconv.Itoa(c.shardCount), "--base-port", strconv.Itoa(c.basePort)); err != nil {
		return nil, err
	}
	if err := servers.waitForLog(ctx, "local", "\nready"); err != nil {
		return nil, err
	}
	client, err := primakv.Open(ctx, primakv.Config{Endpoints: []string{servers.getAddress(0)}})
	if err == nil {
		servers.addClient(func() { client.Close() })
	}
	return client, err
}

func startPrimaKVClaims(ctx context.Context, c *config, servers *serverGroup) (claimRunner, error) {
	client, err := startPrimaKV(ctx, c, servers)
	return func(ctx context.Context, options bench.Options) (bench.Result, error) {
		return bench.RunClaim(ctx, client, options)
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
	executable := servers.getPath("primakv")
	return executable, servers.runCommand(ctx, "go", "build", "-C", string(bytes.TrimSpace(checkout)), "-o", executable, "./cmd/primakv")
}
