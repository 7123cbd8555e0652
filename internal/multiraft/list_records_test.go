package multiraft

import "github.com/primakv/primakv/internal/engine"

// listFormat is the RecordFormat of listMachine, whose stored keys are its records.
type listFormat struct{}

type listRecords struct{ space engine.Space }

func (listFormat) NewExporter(space engine.Space) RecordExporter { return listRecords{space} }

func (listFormat) NewImporter(space engine.Space) RecordImporter { return listRecords{space} }

func (l listRecords) Export(start []byte, maxSize int, visit func(key, value []byte)) []byte {
	return engine.ScanIntact(l.space, start, []byte(recordsEnd), func(key, value []byte) bool {
		if maxSize <= 0 {
			return false
		}
		maxSize -= len(key) + len(value)
		visit(key, value)
		return true
	})
}

func (l listRecords) Import(key, value []byte) {
	batch := l.space.NewBatch()
	batch.Set(key, value)
	batch.Commit()
}

func (listRecords) Finish() {}

func (m *listMachine) TakeChanges(visit func(start, end []byte)) {
	if m.reportedCount < len(m.values) {
		visit(makeListKey(uint64(m.reportedCount)), makeListKey(uint64(len(m.values))))
	}
	m.reportedCount = len(m.values)
}

func (*listMachine) GetCountedRange() (start, end []byte) {
	return []byte(recordsStart), []byte(recordsEnd)
}

func (m *listMachine) GetWriteCount() uint64 { return uint64(len(m.values)) }
