package coordinator

import (
	"fmt"

	"github.com/primakv/primakv/internal/keyspace"
)

// GetGeneration returns a number that is higher for the timestamps after a recovery than for those before it. It is 0
// in a new cluster, and also rises without a recovery once the oracle has advanced as far.
func GetGeneration(ts keyspace.Timestamp) uint64 { return ts / keyspace.RecoveryTimestampSkip }

// GetGeneration returns that of the StartTS, or false if t has none yet.
func (t *Txn) GetGeneration() (generation uint64, hasStartTS bool) {
	startTS := t.startTS.Load()
	return GetGeneration(startTS), startTS != 0
}

// PinGeneration returns the only generation in which t can commit. Without a StartTS or an earlier call, that is assumed.
func (t *Txn) PinGeneration(assumed uint64) uint64 {
	if !t.isGenerationPinned {
		if generation, hasStartTS := t.GetGeneration(); hasStartTS {
			return generation // A recovery aborts the transactions of earlier generations.
		}
		t.pinnedGeneration, t.isGenerationPinned = assumed, true
	}
	return t.pinnedGeneration
}

// checkGeneration requires a StartTS.
func (t *Txn) checkGeneration() error {
	if generation, _ := t.GetGeneration(); t.isGenerationPinned && generation != t.pinnedGeneration {
		return fmt.Errorf("%w: it relies on cached state of generation %d, and the cluster has been recovered into generation %d", ErrTxnAborted, t.pinnedGeneration, generation)
	}
	return nil
}
