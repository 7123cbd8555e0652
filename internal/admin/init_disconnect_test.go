package admin_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// disconnectingEngine closes the connections of target during one flush, which precedes the response to a step of Init.
type disconnectingEngine struct {
	engine.Engine
	target atomic.Pointer[testNode]
	// hasReplicas selects the flush of the activation instead of that of the preparation.
	hasReplicas bool
}

func (e *disconnectingEngine) Flush() {
	if hasReplicas := len(e.ListSpaces()) > 1; hasReplicas == e.hasReplicas {
		if target := e.target.Swap(nil); target != nil {
			for connection := range target.connections.Range {
				_ = connection.(net.Conn).Close() // It may be closed already.
			}
		}
	}
	e.Engine.Flush()
}

func TestInitRetriesAfterAConnectionError(t *testing.T) {
	t.Parallel()
	for step, hasReplicas := range map[string]bool{"preparation": false, "activation": true} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			storage := &disconnectingEngine{Engine: engine.NewMemory(), hasReplicas: hasReplicas}
			first := startNodeOn(t, storage)
			startNode(t, first.address)
			startNode(t, first.address)
			storage.target.Store(first)
			ctx, client := dial(t, first)
			require.NoError(t, client.Init(ctx, 3, 4))
			require.Nil(t, storage.target.Load(), "no connection was closed")
			require.NoError(t, client.WaitUntilReady(ctx))
		})
	}
}
