package coordinator

import (
	"sync"
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
)

const (
	// historyLength is the number of consecutive timestamps that outweigh any earlier ones. It exceeds the
	// burst of a lightly loaded client after a stall, when a change to direct requests would deepen the stall.
	historyLength = 4096
	// maxGapWeight is the most consecutive timestamps that one gap outweighs.
	maxGapWeight = historyLength / 16
	// maxDelegatedTxns running or waiting transactions fill a client's own batches, and would flood one node.
	maxDelegatedTxns = 1024
)

// LoadShare tells whether a client runs less than half of a node's share of the cluster's transactions.
// A node then batches its requests better than the client itself. The measure is the client's share of
// the timestamps, which costs no message. It is safe for concurrent use.
type LoadShare struct {
	thresholdGap int64 // The issued timestamps per timestamp of a client with exactly that share.
	// isBelowThreshold is the result of isSmall. Every request of every loop reads it, so it is written,
	// under mutex, only when it changes.
	isBelowThreshold atomic.Bool

	mutex      sync.Mutex
	isDisabled bool // isSmall stays false.
	highestTS  keyspace.Timestamp
	balance    int64 // The saturating sum of the gaps' excess over thresholdGap.
}

// NewLoadShare returns the share of a new client of a cluster in which nodeCount nodes lead shards.
func NewLoadShare(nodeCount int) *LoadShare {
	thresholdGap := 2 * int64(nodeCount)
	return &LoadShare{thresholdGap: thresholdGap, balance: -2 * thresholdGap}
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
	if gap >= loadcontrol.MinSkippedGap || s.highestTS == 0 {
		gap = 2 * s.thresholdGap // Only a series of such gaps shows a client that is nearly idle.
	}
	excess, limit := min(gap-s.thresholdGap, maxGapWeight*s.thresholdGap), historyLength*s.thresholdGap
	s.highestTS, s.balance = max(ts, s.highestTS), max(-limit, min(s.balance+excess, limit))
	if isSmall := s.balance >= 0 && !s.isDisabled; isSmall != s.isBelowThreshold.Load() {
		s.isBelowThreshold.Store(isSmall)
	}
}

// recordDemand makes the share large while the client has many transactions. Its share of the timestamps
// would stay small for as long as one node limits its rate.
func (s *LoadShare) recordDemand(txnCount int) {
	if txnCount >= maxDelegatedTxns && s.isSmall() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.balance = -historyLength * s.thresholdGap
		s.isBelowThreshold.Store(false)
	}
}

func (s *LoadShare) isSmall() bool { return s != nil && s.isBelowThreshold.Load() }

func (s *LoadShare) disable() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDisabled = true
	s.isBelowThreshold.Store(false)
}
