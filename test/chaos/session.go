package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/history"
)

// readClock returns the kernel's monotonic clock, which all processes share and no scenario skews.
func readClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(fmt.Errorf("read the monotonic clock: %w", err))
	}
	return time.Duration(now.Nano())
}

// recorder is a history, or the pipe to the process that holds it.
type recorder interface {
	RecordTxn(history.Txn)
	RecordReport(history.Report)
}

// session is a client that records what it sends and receives. It records a transaction before its
// commit starts, so that the history is complete even if the process is killed.
type session struct {
	client   *primakv.Client
	recorder recorder
}

// attempt is one attempt of a transaction. Its first write is to its primary key.
type attempt struct {
	ctx    context.Context
	txn    *primakv.Txn
	record history.Txn
	// element is what the attempt appends to lists: its StartTS, which is even, or a unique odd number.
	element uint64
}

// unidentifiedAttemptCount counts the attempts of updateWithoutID.
var unidentifiedAttemptCount atomic.Uint64

// update runs body in Client.Update.
func (s session) update(ctx context.Context, body func(*attempt) error) error {
	invoked := readClock()
	var latest *attempt
	err := s.client.Update(ctx, func(txn *primakv.Txn) error {
		if latest != nil {
			s.recordState(latest.record.StartTS, invoked, history.Aborted)
		}
		latest = newAttempt(ctx, txn, invoked)
		err := body(latest)
		s.recordAttempt(latest)
		invoked = latest.record.Completed
		return err
	})
	if latest != nil {
		s.recordCommitResult(latest, invoked, err)
	}
	return err
}

// updateWithoutID is update without a call of Txn.ID during an attempt, which would prevent its early
// read. It records an attempt only once that has ended, so the process must hold the history itself.
func (s session) updateWithoutID(ctx context.Context, body func(*attempt) error) error {
	invoked := readClock()
	var latest *attempt
	mayHaveReadEarly := true // Only the first attempt does.
	recordLatest := func(err error) {
		if latest == nil {
			return
		}
		latest.record.IsUnconfirmed, mayHaveReadEarly = mayHaveReadEarly && err != nil, false
		if latest.record.StartTS = latest.txn.ID().StartTS; latest.record.StartTS != 0 {
			s.recordAttempt(latest)
			s.recordCommitResult(latest, invoked, err)
		}
	}
	err := s.client.Update(ctx, func(txn *primakv.Txn) error {
		recordLatest(primakv.ErrTxnAborted)
		latest = &attempt{ctx: ctx, txn: txn, record: history.Txn{Invoked: invoked}, element: 2*unidentifiedAttemptCount.Add(1) + 1}
		err := body(latest)
		invoked = readClock()
		return err
	})
	recordLatest(err)
	return err
}

// chooseUpdate returns update or, in half of the cases in which it can, updateWithoutID.
func (s session) chooseUpdate() func(context.Context, func(*attempt) error) error {
	if _, holdsHistory := s.recorder.(*history.History); holdsHistory && rand.IntN(2) == 0 {
		return s.updateWithoutID
	}
	return s.update
}

// begin starts a transaction that the caller must pass to recordAttempt before it commits.
func (s session) begin(ctx context.Context, options ...primakv.TxnOption) (*attempt, error) {
	invoked := readClock()
	txn, err := s.client.Begin(ctx, options...)
	if err != nil {
		return nil, err
	}
	return newAttempt(ctx, txn, invoked), nil
}

// runBody runs body in a transaction from begin and records it. It rolls back if body fails.
func (s session) runBody(a *attempt, body func(*attempt) error) error {
	err := body(a)
	s.recordAttempt(a)
	if err != nil {
		_ = s.rollback(a) // The report holds the result.
	}
	return err
}

func (s session) commit(a *attempt) error {
	invoked := readClock()
	err := a.txn.Commit(a.ctx)
	s.recordCommitResult(a, invoked, err)
	return err
}

func (s session) rollback(a *attempt) error {
	invoked := readClock()
	err := a.txn.Rollback(a.ctx)
	if errors.Is(err, primakv.ErrTxnCommitted) {
		s.recordState(a.record.StartTS, invoked, history.Committed)
	} else if err == nil {
		s.recordState(a.record.StartTS, invoked, history.Aborted)
	}
	return err
}

// requestOutcome records the answer to a commit, abort, resolve or status request. It returns no
// error for a refusal that tells the outcome.
func (s session) requestOutcome(id primakv.TxnID, request func() (primakv.Outcome, error)) (primakv.State, error) {
	invoked := readClock()
	outcome, err := request()
	if err != nil && outcome.State == primakv.Pending {
		return primakv.Pending, err
	}
	state := map[primakv.State]history.State{primakv.Pending: history.Pending, primakv.Committed: history.Committed, primakv.Aborted: history.Aborted}[outcome.State]
	s.recorder.RecordReport(history.Report{StartTS: id.StartTS, Invoked: invoked, Returned: readClock(), State: state, CommitTS: outcome.CommitTS})
	return outcome.State, nil
}

func (s session) recordAttempt(a *attempt) {
	a.record.Completed = readClock()
	s.recorder.RecordTxn(a.record)
}

func (s session) recordCommitResult(a *attempt, invoked time.Duration, err error) {
	switch {
	case len(listWrittenKeys(&a.record)) == 0:
	case err == nil:
		s.recordState(a.record.StartTS, invoked, history.Committed)
	case !errors.Is(err, primakv.ErrOutcomeUnknown):
		s.recordState(a.record.StartTS, invoked, history.Aborted)
	}
}

func (s session) recordState(startTS uint64, invoked time.Duration, state history.State) {
	s.recorder.RecordReport(history.Report{StartTS: startTS, Invoked: invoked, Returned: readClock(), State: state})
}

func listWrittenKeys(txn *history.Txn) (keys [][]byte) {
	for _, operation := range txn.Operations {
		if operation.Kind != history.Read && operation.Kind != history.Scan {
			keys = append(keys, []byte(operation.Key))
		}
	}
	return keys
}

func newAttempt(ctx context.Context, txn *primakv.Txn, invoked time.Duration) *attempt {
	startTS := txn.ID().StartTS
	return &attempt{ctx: ctx, txn: txn, record: history.Txn{StartTS: startTS, Invoked: invoked}, element: startTS}
}

func (a *attempt) addOperation(operation history.Operation) {
	a.record.Operations = append(a.record.Operations, operation)
}

func (a *attempt) readKeys(keys ...string) ([][]byte, error) {
	binaryKeys := make([][]byte, len(keys))
	for index, key := range keys {
		binaryKeys[index] = []byte(key)
	}
	values, err := a.txn.BatchGet(a.ctx, binaryKeys)
	if err != nil {
		return nil, err
	}
	for index, value := range values {
		a.addOperation(history.Operation{Kind: history.Read, Key: keys[index], Value: string(value), Found: value != nil})
	}
	if a.record.EarlyOperationCount == 0 {
		a.record.EarlyOperationCount = len(a.record.Operations)
	}
	return values, nil
}

// appendToLists appends the start timestamp to each of keys, which must be distinct.
func (a *attempt) appendToLists(keys ...string) error {
	lists, err := a.readKeys(keys...)
	if err != nil {
		return err
	}
	for index, key := range keys {
		list := history.AppendElement(string(lists[index]), a.element)
		if err := a.txn.Put([]byte(key), []byte(list)); err != nil {
			return err
		}
		a.addOperation(history.Operation{Kind: history.Append, Key: key, Value: list})
	}
	return nil
}

func (a *attempt) addToCounter(key string, delta int64) error {
	if err := a.txn.Add([]byte(key), delta); err != nil {
		return err
	}
	a.addOperation(history.Operation{Kind: history.Add, Key: key, Delta: delta})
	return nil
}

func (a *attempt) scanPrefix(prefix string) error {
	end := primakv.PrefixEnd([]byte(prefix))
	scan := history.Operation{Kind: history.Scan, Key: prefix, End: string(end)}
	for entry, err := range a.txn.Scan(a.ctx, []byte(prefix), end, primakv.ScanOptions{}) {
		if err != nil {
			return err
		}
		scan.Entries = append(scan.Entries, history.Entry{Key: string(entry.Key), Value: string(entry.Value)})
	}
	a.addOperation(scan)
	return nil
}
