package mvcc

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// The outcomes are in resident and stored blocks, and some arrive after their block is evicted.
func TestScanOutcomesVisitsEachOutcomeOnce(t *testing.T) {
	const budget = 7
	random := rand.New(rand.NewPCG(1, 0))
	store, _ := Open(engine.NewMemory().Space(1), NewBudget(1<<20))
	outcomes := map[Timestamp]Outcome{}
	checkScan := func(first Timestamp) {
		visited := map[Timestamp]Outcome{}
		for from := first; from != math.MaxUint64; {
			var page []Outcome
			from, _ = store.ScanOutcomes(from, budget, func(outcome Outcome) int {
				page = append(page, outcome)
				return 1
			})
			require.LessOrEqual(t, len(page), 10*budget)
			for _, outcome := range page {
				if _, isVisited := visited[outcome.StartTS]; outcome.StartTS < from {
					require.False(t, isVisited, "txn %d", outcome.StartTS)
					visited[outcome.StartTS] = outcome
				}
			}
		}
		expected := maps.Clone(outcomes)
		maps.DeleteFunc(expected, func(startTS Timestamp, _ Outcome) bool { return startTS < first })
		require.Equal(t, expected, visited)
	}
	for round := range Timestamp(12) {
		for range 300 {
			startTS := 1 + round*100 + random.Uint64N((round+1)*1000)
			if _, exists := outcomes[startTS]; !exists {
				outcomes[startTS] = Outcome{StartTS: startTS, CommitTS: startTS + 1, Committed: true, IsPrimary: random.IntN(2) == 0, Participants: []uint32{1, 2}}
				store.PutOutcome(outcomes[startTS])
			}
		}
		store.DropOutcomes(round*100, round*50)
		maps.DeleteFunc(outcomes, func(startTS Timestamp, outcome Outcome) bool {
			return startTS < round*50 || !outcome.IsPrimary && startTS < round*100
		})
		checkScan(0)
		write, end := store.BeginCheckpoint(nil)
		checkScan(round * 300)
		batch := store.space.NewBatch()
		write(batch)
		batch.Commit()
		checkScan(0)
		if end(); round%2 == 1 {
			store = reopenStore(store)
		}
	}
}
