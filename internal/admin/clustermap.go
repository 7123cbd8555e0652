package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// A removed node that returns with its disk keeps an arbitrarily old map, so the client uses the newest
// one that any node has sent.

// fetchEndpointMaps asks all endpoints for their maps, and returns once the first initialized one has answered.
// waitForOthers blocks until each of the rest has answered or failed. The end of ctx does not replace the error of
// an endpoint that failed earlier.
func (c *Client) fetchEndpointMaps(ctx context.Context) (waitForOthers func(), err error) {
	type result struct {
		clusterMap *wire.ClusterMap
		err        error
	}
	results := make(chan result, len(c.endpoints))
	fetchCtx, cancelFetches := context.WithCancel(ctx)
	// The first probes have distantQueryTimeout, which the silent endpoints of a near cluster need not use up.
	defer func() { time.AfterFunc(c.getQueryTimeout(), cancelFetches) }()
	for _, endpoint := range c.endpoints {
		go func() {
			clusterMap, err := c.fetchNodeMap(fetchCtx, endpoint)
			results <- result{clusterMap, err}
		}()
	}
	for pendingCount := len(c.endpoints); pendingCount > 0; pendingCount-- {
		switch first := <-results; {
		case first.err == nil:
			if err := c.recordMap(ctx, first.clusterMap); err != nil {
				return nil, err
			}
			done := make(chan struct{})
			go func() {
				defer close(done)
				for range pendingCount - 1 {
					if next := <-results; next.err == nil {
						_ = c.recordMap(ctx, next.clusterMap) // It refuses only the map of another cluster.
					}
				}
			}()
			return func() { <-done }, nil
		case err == nil, ctx.Err() == nil && !errors.Is(err, ErrNotInitialized):
			err = first.err
		}
	}
	return nil, cmp.Or(err, errors.New("no endpoint is configured"))
}

// updateMap records the map of the node at address.
func (c *Client) updateMap(ctx context.Context, address string) error {
	clusterMap, err := c.fetchNodeMap(ctx, address)
	if err != nil {
		return err
	}
	return c.recordMap(ctx, clusterMap)
}

func (c *Client) fetchNodeMap(ctx context.Context, address string) (*wire.ClusterMap, error) {
	startedAt := time.Now()
	node, err := c.probeNode(ctx, address, c.getQueryTimeout())
	if err != nil {
		return nil, err
	}
	c.firstProbeLatency.CompareAndSwap(0, int64(time.Since(startedAt)))
	if node.Phase != wire.InitPhase_PHASE_INITIALIZED {
		return nil, fmt.Errorf("node %s: %w; run `primakv init`", address, ErrNotInitialized)
	}
	response, err := c.callNode(ctx, address, router.NewMapRequest(), c.getQueryTimeout())
	return response.GetClusterMap(), err
}

// recordMap binds the client to the cluster of clusterMap, and keeps that map unless it has a newer one.
func (c *Client) recordMap(ctx context.Context, clusterMap *wire.ClusterMap) error {
	if err := c.caller.BindCluster(ctx, clusterMap); err != nil {
		return err
	}
	c.mapMutex.Lock()
	defer c.mapMutex.Unlock()
	if clusterMap.Version >= c.newestMap.GetVersion() {
		c.newestMap = clusterMap
	}
	return nil
}

// getNewestMap returns nil until recordMap has succeeded.
func (c *Client) getNewestMap() *wire.ClusterMap {
	c.mapMutex.Lock()
	defer c.mapMutex.Unlock()
	return c.newestMap
}
