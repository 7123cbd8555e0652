package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/primakv/primakv/internal/engine"
)

// baseCommitTS is the timestamp at which an Importer writes a value that has no history. It precedes each exported write.
const baseCommitTS = 1

// Importer builds a checkpoint from the records of Exporters, in an empty space. The exporters' safe points may differ.
// It is not safe for concurrent use, and its methods may block.
type Importer struct {
	space     engine.Space
	store     *Store // nil before the header. Its safe point stays 0 until Finish, since a record may have writes below the header's.
	safePoint Timestamp
	state     []byte
}

// NewImporter reads and writes nothing yet.
func NewImporter(space engine.Space) *Importer { return &Importer{space: space} }

// Import adds a record, whose key must be above the previous one. It retains neither argument.
func (i *Importer) Import(key, value []byte) {
	if i.store == nil {
		i.store, _ = Open(i.space, NewBudget(privateBudgetBytes))
	}
	s, input := i.store, decoder(value)
	switch key[0] {
	case headerSection:
		i.safePoint, s.maxCommitTS = input.readUvarint(), input.readUvarint()
		s.DropOutcomes(input.readUvarint(), input.readUvarint())
		i.state = bytes.Clone(input)
	case historySection:
		i.importHistory(key[1:], input)
	default:
		outcome := decodeOutcome(input, binary.BigEndian.Uint64(key[1:]))
		outcome.IsPrimary = key[0] == primaryOutcomePrefix
		s.PutOutcome(outcome)
	}
	if s.NeedsCheckpoint() {
		i.commitCheckpoint()
	}
}

func (i *Importer) importHistory(key []byte, input decoder) {
	s := i.store
	if base := input.readKeyState(); base.isLive {
		s.Put(key, base.value, baseCommitTS)
	}
	var writes []func()
	for len(input) > 0 {
		switch commitTS := input.readUvarint(); input.readByte() {
		case writeDelta:
			delta := int64(input.readUint64())
			writes = append(writes, func() { s.Add(key, delta, commitTS) })
		case writePut:
			value := input.readBytes()
			writes = append(writes, func() { s.Put(key, value, commitTS) })
		default:
			writes = append(writes, func() { s.Delete(key, commitTS) })
		}
	}
	for _, write := range slices.Backward(writes) {
		write()
	}
}

// Finish commits the last batch of the checkpoint.
func (i *Importer) Finish() {
	i.store.SetSafePoint(i.safePoint)
	i.commitCheckpoint()
}

func (i *Importer) commitCheckpoint() {
	write, end := i.store.BeginCheckpoint(i.state)
	batch := i.space.NewBatch()
	if damage := engine.CatchDamage(func() { write(batch) }); damage != nil {
		batch.Discard()
		panic(damage)
	}
	batch.Commit()
	end()
}
