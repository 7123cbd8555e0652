package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneCallerLoadsAtATime(t *testing.T) {
	var catalog Catalog
	start := time.Unix(1000, 0)
	require.True(t, catalog.StartLoad(start))
	require.False(t, catalog.StartLoad(start))
	require.False(t, catalog.IsCurrent(start))
	require.True(t, catalog.StartLoad(start.Add(RefreshMargin)), "after a failed load")

	catalog.FinishLoad(start)
	catalog.FinishLoad(start.Add(-time.Hour))
	require.False(t, catalog.StartLoad(start.Add(Lifetime-RefreshMargin-1)))
	require.True(t, catalog.StartLoad(start.Add(Lifetime-RefreshMargin)))
	require.True(t, catalog.IsCurrent(start.Add(Lifetime-1)))
	require.False(t, catalog.IsCurrent(start.Add(Lifetime)))
}

func TestOnlyAnIncreaseNotifies(t *testing.T) {
	var catalog Catalog
	notified := make(chan struct{})
	catalog.AfterIncrease(func() { close(notified) })
	catalog.RaiseCount("tenant", 4)
	<-notified

	unsubscribe := catalog.AfterIncrease(func() {})
	catalog.RaiseCount("tenant", 3)
	catalog.RaiseCount("other", 1)
	require.True(t, unsubscribe())
	require.Equal(t, 4, catalog.GetCount("tenant"))
	require.Equal(t, 1, catalog.GetCount("other"))
}
