package main

import (
	"context"
	"errors"
	"time"

	"github.com/primakv/primakv/test/partition"
)

// fault returns at the end of the fault, which lasts for faultTime unless ctx ends.
type fault func(ctx context.Context, c *cluster, slowNodes []int) error

const stealFault = "steal"

var faults = map[string]fault{
	"none": func(ctx context.Context, c *cluster, _ []int) error { return sleep(ctx, c.faultTime) },
	"crash": func(ctx context.Context, c *cluster, _ []int) error {
		return c.interruptNodes(ctx, c.listNodes(), c.faultTime, c.Kill, c.Restart)
	},
	"pause": func(ctx context.Context, c *cluster, _ []int) error {
		return c.interruptNodes(ctx, c.listNodes(), c.faultTime, c.Pause, c.Resume)
	},
	"partition": func(ctx context.Context, c *cluster, _ []int) error {
		unblock := c.network.Block(c.listLinksOfLastZone())
		defer unblock()
		return sleep(ctx, c.faultTime)
	},
	stealFault: func(ctx context.Context, c *cluster, slowNodes []int) error {
		ctx, cancel := context.WithTimeout(ctx, c.faultTime)
		defer cancel()
		c.throttleNodes(ctx, slowNodes)
		return nil
	},
}

func (c *cluster) listNodes() []int {
	indexes := make([]int, c.nodeCount)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// interruptNodes calls interrupt for each of indexes, and restore after duration or at the end of ctx.
func (c *cluster) interruptNodes(ctx context.Context, indexes []int, duration time.Duration, interrupt, restore func(index int) error) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, interrupt(index))
	}
	err = errors.Join(err, sleep(ctx, duration))
	for _, index := range indexes {
		err = errors.Join(err, restore(index))
	}
	return err
}

// throttleNodes emulates stolen CPU time with SIGSTOP and SIGCONT until ctx ends.
func (c *cluster) throttleNodes(ctx context.Context, indexes []int) {
	for sleep(ctx, c.slowRunTime) == nil {
		_ = c.interruptNodes(ctx, indexes, c.slowStopTime, c.Pause, c.Resume) // A fault may have killed a node.
	}
}

// listLinksOfLastZone returns the links between that zone and all other processes.
func (c *cluster) listLinksOfLastZone() (links []partition.Link) {
	var inside []string
	outside := []string{""} // A client has no name.
	for index, endpoint := range c.Endpoints() {
		if index%zoneCount == zoneCount-1 {
			inside = append(inside, endpoint)
		} else {
			outside = append(outside, endpoint)
		}
	}
	for _, from := range inside {
		for _, to := range outside {
			link := partition.Link{From: from, To: to}
			links = append(links, link, link.Reverse())
		}
	}
	return links
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
