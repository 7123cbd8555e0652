// Package testcluster runs a cluster of real servers inside the current process, for tests and
// examples.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/server"
)

// The size of every cluster.
const (
	NodeCount  = 3
	ShardCount = 8
)

const startTimeout = time.Minute

// Cluster is a running cluster.
type Cluster struct {
	Servers []*server.Server
}

// Start creates a cluster in dataDirectory, on free loopback ports, and waits until it is ready.
func Start(dataDirectory string, logger *slog.Logger) (*Cluster, error) {
	cluster := new(Cluster)
	if err := cluster.start(dataDirectory, logger); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) start(dataDirectory string, logger *slog.Logger) error {
	for index := range NodeCount {
		started, err := server.Start(server.Config{
			DataDirectory: filepath.Join(dataDirectory, fmt.Sprintf("node%d", index)),
			Listen:        "127.0.0.1:0",
			Join:          c.Endpoints(),
			Logger:        logger,
		})
		if err != nil {
			return fmt.Errorf("start node %d: %w", index, err)
		}
		c.Servers = append(c.Servers, started)
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	client := admin.Dial(c.Endpoints(), nil)
	defer client.Close()
	if err := client.Init(ctx, NodeCount, ShardCount); err != nil {
		return err
	}
	return client.WaitUntilReady(ctx)
}

// Endpoints returns the addresses of the nodes.
func (c *Cluster) Endpoints() []string {
	var endpoints []string
	for _, running := range c.Servers {
		endpoints = append(endpoints, running.Address())
	}
	return endpoints
}

// Close stops the nodes and returns the first failure of any.
func (c *Cluster) Close() error {
	var group errgroup.Group
	for _, running := range c.Servers {
		group.Go(running.Close)
	}
	return group.Wait()
}
