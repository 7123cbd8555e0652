package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// causeNoWorker is the cause of a transaction whose timeout elapsed before a worker was available.
const causeNoWorker = "no_worker"

// FailureKind says why and where a transaction has failed.
type FailureKind struct {
	// Cause is causeNoWorker or the name of a coordinator.Cause.
	Cause string `json:"cause"`
	// Shard is 0 for the oracle, for the queue that all new transactions pass, and if it is unknown.
	Shard keyspace.GroupID `json:"shard"`
	// IsRetry means that the workload was repeating a task whose previous transaction had failed.
	IsRetry bool `json:"is_retry"`
}

func classifyFailure(err error) FailureKind {
	cause, shard := coordinator.ClassifyFailure(err)
	return FailureKind{Cause: cause.String(), Shard: shard}
}

func (k FailureKind) String() string {
	description := k.Cause
	if k.Shard != 0 {
		description += fmt.Sprintf(" on shard %d", k.Shard)
	}
	if k.IsRetry {
		description += " in a retry"
	}
	return description
}

// FailureCount is the number of failed transactions of one kind.
type FailureCount struct {
	FailureKind
	Count int64 `json:"count"`
}

// SumFailures returns one element for each kind in lists, the most frequent first.
func SumFailures(lists ...[]FailureCount) []FailureCount {
	counts := map[FailureKind]int64{}
	for _, failure := range slices.Concat(lists...) {
		counts[failure.FailureKind] += failure.Count
	}
	return listFailures(counts)
}

func listFailures(counts map[FailureKind]int64) (failures []FailureCount) {
	for kind, count := range counts {
		failures = append(failures, FailureCount{kind, count})
	}
	slices.SortFunc(failures, func(a, b FailureCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.String(), b.String()))
	})
	return failures
}

// addCounts adds addend to sum, which may be nil, and returns it.
func addCounts(sum, addend map[string]int64) map[string]int64 {
	for name, count := range addend {
		if sum == nil {
			sum = map[string]int64{}
		}
		sum[name] += count
	}
	return sum
}
