package coordinator

import (
	"sync"

	"github.com/primakv/primakv/internal/keyspace"
)

const (
	// evidenceCount is the number of consecutive timestamps that make LoadShare.isSmall false.
	evidenceCount = 16
	// maxGapWeight lets one gap outweigh a small batch of those. A few gaps must not suffice, because the
	// oracle skips a range at a leader change.
	maxGapWeight = 5
)

// LoadShare tells whether a client runs less than half of a node's share of the cluster's transactions.
// A node then batches its requests better than the client itself. The measure is the client's share of
// the timestamps, which costs no message and does not change under overload. It is safe for concurrent use.
type LoadShare struct {
	thresholdGap int64 // The issued timestamps per timestamp of a client with exactly that share.

	mutex     sync.Mutex
	highestTS keyspace.Timestamp
	balance   int64 // The saturating sum of the gaps' excess over thresholdGap.
}

// NewLoadShare returns the share of a new client of a cluster in which nodeCount nodes lead shards.
func NewLoadShare(nodeCount int) *LoadShare {
	thresholdGap := 2 * int64(nodeCount)
	return &LoadShare{thresholdGap: thresholdGap, balance: -evidenceCount * thresholdGap}
}

func (s *LoadShare) getNodeCount() int {
	if s == nil {
		return 1
	}
	return max(int(s.thresholdGap/2), 1)
}

// recordTimestamp counts a timestamp that was issued to the client.
func (s *LoadShare) recordTimestamp(ts keyspace.Timestamp) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap := int64((max(ts, s.highestTS) - s.highestTS) / keyspace.TimestampStep)
	excess, limit := min(gap-s.thresholdGap, maxGapWeight*s.thresholdGap), evidenceCount*s.thresholdGap
	s.highestTS, s.balance = max(ts, s.highestTS), max(-limit, min(s.balance+excess, limit))
}

func (s *LoadShare) isSmall() bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.balance >= 0
}
