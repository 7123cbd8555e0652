package mvcc

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/primakv/primakv/internal/engine"
)

// outcomeSequence yields start timestamps in ascending order, each with its encoded outcome.
type outcomeSequence = iter.Seq2[Timestamp, []byte]

// GetMaxCommitTS returns the highest timestamp of any write to the store.
func (s *Store) GetMaxCommitTS() Timestamp { return s.maxCommitTS }

// ScanOutcomes visits every outcome with a StartTS in [from, next), in no particular order, and possibly some above.
// next is math.MaxUint64 after the last page. visit returns a positive cost, and the costs of a page total a small multiple of budget at most.
// A damaged table hides some of them, and is returned as damage.
func (s *Store) ScanOutcomes(from Timestamp, budget int, visit func(Outcome) (cost int)) (next Timestamp, damage error) {
	next = math.MaxUint64
	for _, table := range []*outcomeTable{&s.primaryOutcomes, &s.secondaryOutcomes} {
		first := max(from, table.droppedBelow)
		for _, sequence := range table.listSequences(first) {
			damage = cmp.Or(engine.CatchDamage(func() {
				remainingBudget := budget
				for startTS, record := range sequence {
					if remainingBudget <= 0 || startTS >= next {
						next = min(next, startTS)
						break
					}
					if startTS >= first {
						outcome := decodeOutcome(record, startTS)
						outcome.IsPrimary = table == &s.primaryOutcomes
						remainingBudget -= visit(outcome)
					}
				}
			}), damage)
		}
	}
	return next, damage
}

// listSequences returns disjoint sequences that hold all outcomes from first onward. They may start earlier.
func (t *outcomeTable) listSequences(first Timestamp) []outcomeSequence {
	if first >= t.residentFrom {
		return []outcomeSequence{t.iterateResidentBlocks(first)}
	}
	return []outcomeSequence{
		t.iterateStoredBlocks(first), t.iterateResidentBlocks(first), t.iterateStoredLate(first), iterateLate(t.late), iterateLate(t.capturedLate),
	}
}

func (t *outcomeTable) iterateResidentBlocks(first Timestamp) outcomeSequence {
	return func(yield func(Timestamp, []byte) bool) {
		for _, block := range t.blocks[t.searchBlocks(first):] {
			for index, startTS := range block.startTSs {
				if !yield(startTS, block.getRecord(index)) {
					return
				}
			}
		}
	}
}

func (t *outcomeTable) iterateStoredBlocks(first Timestamp) outcomeSequence {
	return func(yield func(Timestamp, []byte) bool) {
		iterator := t.space.NewIterator(makeKey(t.prefix, first), makeKey(t.prefix, t.residentFrom))
		defer iterator.Close()
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			for block, startTS := decoder(iterator.Value()), Timestamp(0); len(block) > 0; {
				if startTS += block.readUvarint(); !yield(startTS, block.readBytes()) {
					return
				}
			}
		}
	}
}

// iterateStoredLate omits capturedLate, which the checkpoint in progress may have stored already.
func (t *outcomeTable) iterateStoredLate(first Timestamp) outcomeSequence {
	return func(yield func(Timestamp, []byte) bool) {
		iterator := t.space.NewIterator(makeKey(t.prefix+1, first), makeKey(t.prefix+1, t.residentFrom))
		defer iterator.Close()
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			startTS := binary.BigEndian.Uint64(iterator.Key()[1:])
			if t.capturedLate[startTS] == nil && !yield(startTS, iterator.Value()) {
				return
			}
		}
	}
}

func iterateLate(records map[Timestamp][]byte) outcomeSequence {
	return func(yield func(Timestamp, []byte) bool) {
		for _, startTS := range slices.Sorted(maps.Keys(records)) {
			if !yield(startTS, records[startTS]) {
				return
			}
		}
	}
}
