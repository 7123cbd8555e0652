// Package history checks the store's promises against what clients sent and received. It knows
// nothing of the implementation.
//
// Check needs no timestamps: it infers dependencies from lists that transactions append to.
// CheckReplay covers every kind of operation, but needs each commit timestamp. CheckLinearizable
// searches for a serial order by itself, which is feasible for small histories only.
package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// OperationKind is the type of an Operation.
type OperationKind int

// The kinds of operations.
const (
	Read       OperationKind = iota // Key had Value, or was absent unless Found.
	Scan                            // [Key, End) held exactly Entries, in ascending order.
	Put                             // Key is set to Value.
	Append                          // A Put of a Value from AppendElement. Key is written in no other way.
	Delete                          // Key is removed.
	Add                             // Delta is added to Key.
	Expect                          // The condition of the following write: like a Read at the commit, if there is one.
	Mismatch                        // The opposite of a Read. It ends a Txn of NewMismatchTxn.
	NotInteger                      // A key of Entries had a value that is not 8 bytes long. It ends a Txn of NewNotIntegerTxn.
)

// Operation is one step of a transaction, with its result.
type Operation struct {
	Kind     OperationKind
	Key, End string
	Value    string
	Found    bool
	Delta    int64
	Entries  []Entry
}

// Entry is a key and value that a scan returned.
type Entry struct{ Key, Value string }

func (o Operation) isWrite() bool { return Put <= o.Kind && o.Kind <= Add }

// AppendElement returns list, which the transaction has read, followed by a unique element.
func AppendElement(list string, element uint64) string { return fmt.Sprintf("%s%d,", list, element) }

func dropLastElement(list string) string {
	return list[:strings.LastIndexByte(list[:len(list)-1], ',')+1]
}

// State is what a client was told of a transaction's outcome.
type State int

// The states. Pending is an answer, whereas Unknown is the lack of one.
const (
	Unknown State = iota
	Pending
	Committed
	Aborted
)

func (s State) String() string { return [...]string{"unknown", "pending", "committed", "aborted"}[s] }

// Txn is one attempt of a transaction. All times in a history are on one monotonic clock.
type Txn struct {
	StartTS    uint64        // Identifies the transaction.
	Invoked    time.Duration // Before the transaction began.
	IsSnapshot bool          // It ran under snapshot isolation.
	Operations []Operation   // Those that succeeded, in order.
	// HasNoSnapshot means that the transaction read nothing, and that StartTS may precede Invoked.
	HasNoSnapshot bool
	// IsUnconfirmed means that unless the transaction commits, its snapshot may be older than StartTS.
	IsUnconfirmed bool
	// EarlyOperationCount, unless it is 0, is the number of Operations up to the end of the early read. Later reads are at StartTS.
	EarlyOperationCount int
	// Completed is after the last operation. A Report tells when a writer's outcome became known.
	Completed time.Duration
}

func (t *Txn) hasWrites() bool {
	for _, operation := range t.Operations {
		if operation.isWrite() {
			return true
		}
	}
	return false
}

func (t *Txn) isMismatch() bool {
	return len(t.Operations) > 0 && slices.Contains([]OperationKind{Mismatch, NotInteger}, t.Operations[len(t.Operations)-1].Kind)
}

// listStoreReads returns the reads and scans from Operations[firstIndex] on that include no earlier write of the transaction.
func (t *Txn) listStoreReads(firstIndex int) (reads []Operation) {
	for index := firstIndex; index < len(t.Operations); index++ {
		reader := Txn{Operations: t.Operations[index : index+1]}
		if slices.Contains(snapshotKinds, t.Operations[index].Kind) && !slices.ContainsFunc(t.Operations[:index], reader.readsWrite) {
			reads = append(reads, t.Operations[index])
		}
	}
	return reads
}

// mayOverwriteUnseen reports whether the transaction may replace a version of key above its StartTS.
func (t *Txn) mayOverwriteUnseen(key string) bool {
	index := slices.IndexFunc(t.Operations, func(operation Operation) bool { return operation.Kind != Scan && operation.Key == key })
	return t.HasNoSnapshot || t.Operations[index].Kind == Expect
}

// Report is the answer to one commit, rollback, abort, resolve or status request. A writer with no
// Committed or Aborted report may have either outcome.
type Report struct {
	StartTS           uint64
	Invoked, Returned time.Duration
	State             State
	CommitTS          uint64 // 0 if the answer had none.
}

// History is the record of all clients. Its Record methods are safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	Txns    []Txn
	Reports []Report
}

// RecordTxn adds txn. Every attempt that may have sent a write must be recorded.
func (h *History) RecordTxn(txn Txn) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Txns = append(h.Txns, txn)
}

// RecordReport adds report.
func (h *History) RecordReport(report Report) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Reports = append(h.Reports, report)
}

// Check verifies that each transaction has one outcome, that the reads of appended keys are
// strictly serializable and atomic, and that counters hold neither too few nor too many adds.
func (h *History) Check() error {
	outcomes, err := h.mergeReports()
	if err != nil {
		return err
	}
	return errors.Join(checkLists(addLaterReads(h.Txns, outcomes), outcomes), checkCounters(h.Txns, outcomes))
}
