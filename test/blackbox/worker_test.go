package blackbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/primakv/primakv"
)

// callTimeout lets a worker proceed during an outage. Reaching it is not a violation.
const callTimeout = 5 * time.Second

// worker runs random programs one at a time and records them.
type worker struct {
	cluster *cluster
	clients []*primakv.Client
	random  *rand.Rand
	history []*txnRecord
	nextTxn string // From the latest gateway Commit, or empty.
}

func (w *worker) runUntilDone(done context.Context, generate func(*rand.Rand) program) {
	runners := []func(context.Context, program){
		w.runUpdate, w.runUpdate, w.runUpdate, w.runCommit, w.runCommit, w.runInterruptedCommit,
		w.runAbandonedCommit, w.runOutcomeRace, w.runGatewayTxn, w.runGatewayTxn, w.runGatewayTxn,
	}
	for done.Err() == nil {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		runners[w.random.IntN(len(runners))](ctx, generate(w.random))
		cancel()
	}
}

func (w *worker) chooseClient() *primakv.Client { return w.clients[w.random.IntN(len(w.clients))] }

// chooseShortDelay returns a duration that is often shorter than a commit.
func (w *worker) chooseShortDelay() time.Duration {
	return time.Duration(w.random.Int64N(int64(100*time.Microsecond) << w.random.IntN(9)))
}

func (w *worker) addRecord(workload string, p program, id primakv.TxnID, invoked time.Duration) *txnRecord {
	r := &txnRecord{Workload: workload, ID: id, Isolation: p.isolation, Invoked: invoked, Returned: getElapsedTime()}
	w.history = append(w.history, r)
	return r
}

// isTransient reports whether the documentation allows err during faults and contention.
func isTransient(err error) bool { return isRefusal(err) || errors.Is(err, context.DeadlineExceeded) }

// isRefusal reports whether err promises that the attempt cannot commit, whatever else it matches.
func isRefusal(err error) bool {
	for _, target := range []error{primakv.ErrConflict, primakv.ErrTxnAborted, primakv.ErrOverloaded, primakv.ErrUnavailable} {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}

// executeProgram runs p in txn and records the operations that succeed.
func executeProgram(ctx context.Context, txn *primakv.Txn, p program, r *txnRecord) error {
	if !r.HasNoSnapshot && !r.HasLateID {
		defer func() { r.ID, r.Returned = txn.ID(), getElapsedTime() }()
	}
	for pending := p.operations; len(pending) > 0; {
		o := pending[0]
		if err := executeOperation(ctx, txn, &o); err != nil {
			return err
		}
		r.Operations = append(r.Operations, o)
		pending = append(listClaimDeletes(o), pending[1:]...)
	}
	return nil
}

func listClaimDeletes(o operation) (deletes []operation) {
	if o.Options.SkipLocked {
		for _, e := range o.Entries {
			deletes = append(deletes, operation{Kind: deleteKind, Key: e.Key})
		}
	}
	return deletes
}

func executeOperation(ctx context.Context, txn *primakv.Txn, o *operation) (err error) {
	key := []byte(o.Key)
	switch o.Kind {
	case putKind:
		if o.IsConditional {
			return txn.PutIf(key, o.Value, o.Expected)
		}
		return txn.Put(key, o.Value)
	case deleteKind:
		if o.IsConditional {
			return txn.DeleteIf(key, o.Expected)
		}
		return txn.Delete(key)
	case addKind:
		return txn.Add(key, o.Delta)
	case getKind:
		if o.Value, err = txn.Get(ctx, key); errors.Is(err, primakv.ErrNotFound) {
			return nil
		}
		return err
	default:
		for keyValue, err := range txn.Scan(ctx, key, primakv.PrefixEnd(key), o.Options) {
			if err != nil {
				return err
			}
			o.Entries = append(o.Entries, entry{string(keyValue.Key), keyValue.Value})
		}
		return nil
	}
}
