package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/history"
)

var notIntegerSeedCount = flag.Uint64("not-integer-seeds", 30, "number of seeds that TestAddsToChangingTypes runs")

// The history checker requires each ErrNotInteger to be true while the reads hold, and each committed add to have met an integer.
func TestAddsToChangingTypes(t *testing.T) {
	var failureCount atomic.Int64
	t.Cleanup(func() { require.Positive(t, failureCount.Load(), "number of commits that returned ErrNotInteger") })
	for seed := range *notIntegerSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, nil)
			// The replay needs every outcome, and the race needs concurrent transactions.
			s.generateBody, s.settings.outcomeRetention, s.settings.thinkTime = generateTypedBody, time.Hour, 30*time.Millisecond
			require.NoError(t, s.run())
			failureCount.Add(int64(s.coverage["client was told ErrNotInteger"]))
		})
	}
}

// generateTypedBody changes a value between text, an integer and absent, together with its version key, or adds to that value.
// An add that has read the version key must therefore conflict with a change, and not report the new type.
func generateTypedBody(random *rand.Rand) []step {
	index := random.IntN(2)
	versionKey, valueKey := fmt.Sprint("register/version", index), fmt.Sprint("register/value", index)
	writeVersion, add := newWriteStep(history.Put, versionKey), newWriteStep(history.Add, valueKey)
	writeText := func(a *attempt, next func()) {
		a.write(history.Operation{Kind: history.Put, Key: valueKey, Value: drawOne(a.Rand(), []string{"", "text", "long text"})})
		next()
	}
	delay := drawDuration(random, 100*time.Millisecond)
	sleep := func(a *attempt, next func()) { a.After(delay, next) }
	return drawOne(random, [][]step{
		{writeVersion, writeText},
		{writeVersion, writeText},
		{writeVersion, newWriteStep(history.Put, valueKey)},
		{writeVersion, newWriteStep(history.Delete, valueKey)},
		{add},
		{add, newWriteStep(history.Add, drawKey(random, counterPrefix))},
		{newReadStep(versionKey), sleep, add},
		{newReadStep(versionKey), sleep, add, writeVersion},
		{newReadStep(valueKey), sleep, add},
	})
}
