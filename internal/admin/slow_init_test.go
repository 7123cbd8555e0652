package admin_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/test/slowtest"
)

// slowBootstrapEngine delays the flush of the first replicas, which writes two tables per shard.
type slowBootstrapEngine struct {
	engine.Engine
	delayOnce sync.Once
}

func (e *slowBootstrapEngine) Flush() {
	if len(e.ListSpaces()) > 1 {
		e.delayOnce.Do(func() { time.Sleep(32 * time.Second) })
	}
	e.Engine.Flush()
}

func TestInitWaitsForASlowActivationUntilItsContextEnds(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	ctx, client := dial(t, startNodeOn(t, &slowBootstrapEngine{Engine: engine.NewMemory()}))
	require.NoError(t, client.Init(ctx, 1, 4))
}
