// Package readregistry holds the reads of the gateway transactions whose primary key is on one shard.
//
// Any node serves any call of such a transaction, so only its caller knows all of its reads. A gateway therefore
// registers each read in the log of the primary's shard before it replies, whose leader accepts only a prewrite whose sender
// validates all of them. A read that is registered later has returned after the mutations were chosen.
//
// A Registry is what one replica remembers of that log. No replicated state depends on it, so it may forget
// transactions. It performs no I/O. See journal/bug-gateway-omitted-read-token.md.
package readregistry

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// MaxContentSize bounds the token contents of one transaction, and so a result of ListContents.
	MaxContentSize = 64 << 10

	// These approximate the memory of a transaction and of a token, without its content.
	txnOverhead   = 80
	tokenOverhead = 48
)

// Token is one read.
type Token struct {
	Hash uint64
	// Content is opaque, and may be nil. Only a commit that has omitted the token needs it.
	Content []byte
}

// Digest identifies a set of tokens. It is odd, so that 0 can mean no set.
type Digest uint64

const (
	// EmptyDigest is that of no token.
	EmptyDigest Digest = 1
	// UnknownDigest is sent by a commit that is known to lack a read which no registry has.
	UnknownDigest Digest = 2
)

// Add returns the digest of the set of d with one more token.
func (d Digest) Add(hash uint64) Digest { return d + Digest(hash<<1) }

// Budget is the memory that the registries of a node share. It is safe for concurrent use.
type Budget struct {
	limit                   int64
	usedSize, registryCount atomic.Int64
}

// NewBudget returns a budget of limit bytes. Contents take at most half of it. Each registry may hold an equal part
// even while the others fill it, until they evict or expire their transactions.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit} }

// Registry is not safe for concurrent use.
type Registry struct {
	budget *Budget
	// Invariant: txns has every token that any leader has registered for an undecided transaction above floor.
	floor keyspace.Timestamp
	txns  btree.Map[keyspace.Timestamp, *txnReads]
	size  int64
}

type txnReads struct {
	tokens       []Token // In ascending order of Hash.
	digest       Digest
	size         int64
	lacksContent bool
}

// New returns a registry, which the caller closes. The caller passes every registered read above floor to Add.
func New(budget *Budget, floor keyspace.Timestamp) *Registry {
	budget.registryCount.Add(1)
	return &Registry{budget: budget, floor: floor}
}

// Restore is New for the result of Export.
func Restore(budget *Budget, stored *wire.RegisteredReads) *Registry {
	r := New(budget, stored.Floor)
	for index, startTS := range stored.StartTimestamps {
		r.Add(startTS, Token{Hash: stored.TokenHashes[index]})
	}
	return r
}

// Export returns the floor and the hashes of all tokens.
func (r *Registry) Export() *wire.RegisteredReads {
	stored := &wire.RegisteredReads{Floor: r.floor}
	for startTS, txn := range r.txns.Scan {
		for _, token := range txn.tokens {
			stored.StartTimestamps, stored.TokenHashes = append(stored.StartTimestamps, startTS), append(stored.TokenHashes, token.Hash)
		}
	}
	return stored
}

// Close returns the memory of r to its budget.
func (r *Registry) Close() {
	r.ExpireThrough(math.MaxUint64)
	r.budget.registryCount.Add(-1)
}

// Add registers a copy of token for the transaction startTS. It is idempotent, and cannot fail: without
// memory it evicts the oldest transactions, most of which have only read and will never commit.
func (r *Registry) Add(startTS keyspace.Timestamp, token Token) {
	if startTS <= r.floor {
		return
	}
	txn, exists := r.txns.Get(startTS)
	if !exists {
		txn = &txnReads{digest: EmptyDigest}
		r.txns.Set(startTS, txn)
		r.charge(txn, txnOverhead)
	}
	index, isRepeated := slices.BinarySearchFunc(txn.tokens, token, func(a, b Token) int { return cmp.Compare(a.Hash, b.Hash) })
	if isRepeated {
		return
	}
	size, budget := int64(len(token.Content)), r.budget
	if size == 0 || txn.lacksContent || txn.size+size > MaxContentSize || budget.usedSize.Load()+size > budget.limit/2 {
		token.Content, txn.lacksContent = nil, true
	}
	txn.tokens, txn.digest = slices.Insert(txn.tokens, index, Token{token.Hash, bytes.Clone(token.Content)}), txn.digest.Add(token.Hash)
	r.charge(txn, tokenOverhead+int64(len(token.Content)))
	for budget.usedSize.Load() > budget.limit && r.size > budget.limit/budget.registryCount.Load() {
		oldestTS, _, _ := r.txns.Min()
		r.ExpireThrough(oldestTS)
	}
}

func (r *Registry) charge(txn *txnReads, delta int64) {
	txn.size += delta
	r.size += delta
	r.budget.usedSize.Add(delta)
}

// Remove drops the transaction startTS, which is decided.
func (r *Registry) Remove(startTS keyspace.Timestamp) {
	if txn, exists := r.txns.Delete(startTS); exists {
		r.charge(txn, -txn.size)
	}
}

// ExpireThrough makes every transaction up to ts Unknown.
func (r *Registry) ExpireThrough(ts keyspace.Timestamp) {
	r.floor = max(r.floor, ts)
	for oldestTS, _, exists := r.txns.Min(); exists && oldestTS <= ts; oldestTS, _, exists = r.txns.Min() {
		r.Remove(oldestTS)
	}
}

// Coverage tells whether a commit validates all reads of its transaction.
type Coverage int

const (
	// Complete means that it does.
	Complete Coverage = iota
	// Incomplete means that it does not, and that ListContents has all of them.
	Incomplete
	// Unknown means that it may not, and that the registry cannot supply the others.
	Unknown
)

// Check returns the coverage of a commit of startTS that validates the tokens of digest.
func (r *Registry) Check(startTS keyspace.Timestamp, digest Digest) Coverage {
	switch txn, exists := r.txns.Get(startTS); {
	case exists && txn.digest == digest, !exists && startTS > r.floor && digest == EmptyDigest:
		return Complete
	case exists && !txn.lacksContent && digest != UnknownDigest:
		return Incomplete
	}
	return Unknown
}

// ListContents returns the contents that r has of the tokens of startTS. The caller must not change them.
func (r *Registry) ListContents(startTS keyspace.Timestamp) (contents [][]byte) {
	if txn, exists := r.txns.Get(startTS); exists && !txn.lacksContent {
		for _, token := range txn.tokens {
			contents = append(contents, token.Content)
		}
	}
	return contents
}
