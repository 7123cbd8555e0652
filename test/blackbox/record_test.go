package blackbox

import (
	"sync"
	"time"

	"github.com/primakv/primakv"
)

type operationKind string

const (
	getKind    operationKind = "get"
	scanKind   operationKind = "scan"
	putKind    operationKind = "put"
	deleteKind operationKind = "delete"
	addKind    operationKind = "add"
)

type entry struct {
	Key   string
	Value []byte
}

// operation is one successful call on a transaction, with its result.
type operation struct {
	Kind    operationKind
	Key     string              // For a scan, the prefix.
	Value   []byte              `json:",omitempty"` // The value of a put, or the result of a get (nil if absent).
	Delta   int64               `json:",omitempty"`
	Options primakv.ScanOptions `json:",omitzero"`
	Entries []entry             `json:",omitempty"`

	IsConditional bool   `json:",omitempty"` // Only the first write of a key in a program may be.
	Expected      []byte `json:",omitzero"`  // nil requires an absent key.

	IsAtStartTS bool `json:",omitempty"` // It is a read that cannot be early, in an attempt with HasLateID.
}

func makeGet(key string) operation { return operation{Kind: getKind, Key: key} }

func makePut(key, value string) operation {
	return operation{Kind: putKind, Key: key, Value: []byte(value)}
}

func makeAdd(key string, delta int64) operation {
	return operation{Kind: addKind, Key: key, Delta: delta}
}

func (o operation) isWrite() bool { return o.Kind != getKind && o.Kind != scanKind }

// report is what one call said about the outcome of a transaction.
type report struct {
	Call              string
	State             primakv.State
	CommitTS          uint64 // 0 if the call does not return it.
	Invoked, Returned time.Duration
}

// mismatch is a call's report that the condition on Key failed or, if Key is empty, that an add found no integer.
type mismatch struct {
	Key               string
	Invoked, Returned time.Duration
}

// txnRecord is one attempt of a transaction. Times are readings of getElapsedTime.
type txnRecord struct {
	Workload   string
	ID         primakv.TxnID
	Isolation  primakv.Isolation
	Invoked    time.Duration // Before the snapshot was requested.
	Returned   time.Duration // After the last read returned.
	Operations []operation
	// HasNoSnapshot means that StartTS is only an ID, which may have been issued before Invoked.
	HasNoSnapshot bool
	// HasLateID means that the attempt was the first of an Update, and did not call Txn.ID before its reads.
	HasLateID bool
	// IsResult means that Update returned what the function returned in this attempt.
	IsResult bool
	// CannotCommit names the reply that promised that the attempt did not and cannot commit.
	CannotCommit string
	Reports      []report
	Mismatches   []mismatch
	Errors       []string // Replies that the documentation rules out.

	mutex sync.Mutex // Guards CannotCommit, Reports, Mismatches and Errors while calls race.

	// InterruptedCommitInvoked is the start of a Commit with an unknown outcome, or 0. A repeated Commit reports
	// the failed condition of that call.
	InterruptedCommitInvoked time.Duration
}

var processStart = time.Now()

func getElapsedTime() time.Duration { return time.Since(processStart) }

func (r *txnRecord) addReport(call string, invoked time.Duration, outcome primakv.Outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Reports = append(r.Reports, report{call, outcome.State, outcome.CommitTS, invoked, getElapsedTime()})
}

func (r *txnRecord) addError(call string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Errors = append(r.Errors, call+": "+err.Error())
}

func (r *txnRecord) setCannotCommit(reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.CannotCommit = reason
}

func (r *txnRecord) addMismatch(key []byte, invoked time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.InterruptedCommitInvoked != 0 {
		invoked = r.InterruptedCommitInvoked
	}
	r.CannotCommit, r.Mismatches = "a condition or add failed", append(r.Mismatches, mismatch{string(key), invoked, getElapsedTime()})
}

func (r *txnRecord) hasWrites() bool {
	for _, o := range r.Operations {
		if o.isWrite() {
			return true
		}
	}
	return false
}

// getCommitTS returns 0 unless a report has the commit timestamp.
func (r *txnRecord) getCommitTS() uint64 {
	for _, report := range r.Reports {
		if report.CommitTS != 0 {
			return report.CommitTS
		}
	}
	return 0
}

func (r *txnRecord) isDecided() bool {
	for _, report := range r.Reports {
		if report.State != primakv.Pending {
			return true
		}
	}
	return false
}
