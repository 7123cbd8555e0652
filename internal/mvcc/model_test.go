package mvcc

import (
	"encoding/binary"
	"maps"
	"slices"
)

// model is the specification of a Store: it keeps every write and every outcome.
type model struct {
	writes   map[string][]modelWrite // In order of arrival.
	outcomes map[Timestamp]Outcome

	safePoint, secondaryBelow, primaryBelow Timestamp
}

type modelWrite struct {
	commitTS Timestamp
	isDelta  bool
	delta    int64
	value    []byte // Nil for a delete.
}

type pair struct{ key, value string }

func newModel() *model {
	return &model{writes: map[string][]modelWrite{}, outcomes: map[Timestamp]Outcome{}}
}

func (m *model) clone() *model {
	result := *m
	result.writes, result.outcomes = maps.Clone(m.writes), maps.Clone(m.outcomes)
	for key, writes := range result.writes {
		result.writes[key] = slices.Clip(writes)
	}
	return &result
}

func (m *model) get(key string, ts Timestamp) (version Version) {
	for _, write := range m.writes[key] {
		switch {
		case write.commitTS > ts:
			version.Changed = true
		case write.isDelta:
			total := uint64(write.delta)
			if len(version.Value) == 8 {
				total += binary.LittleEndian.Uint64(version.Value)
			}
			version.Value, version.Found = binary.LittleEndian.AppendUint64(nil, total), true
		default:
			version.Value, version.Found = write.value, write.value != nil
		}
	}
	return version
}

// getMinDeltaTS returns the lowest timestamp at which a delta to key may commit.
func (m *model) getMinDeltaTS(key string) Timestamp {
	for _, write := range slices.Backward(m.writes[key]) {
		if !write.isDelta {
			return max(write.commitTS, m.safePoint) + 1
		}
	}
	return m.safePoint + 1
}

func (m *model) listKeys(start, end []byte) (keys []string) {
	for key := range m.writes {
		if key >= string(start) && (len(end) == 0 || key < string(end)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (m *model) scan(options ScanOptions, limit int) (pairs []pair) {
	keys := m.listKeys(options.Start, options.End)
	if options.Reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		version := m.get(key, options.TS)
		if version.Found && (!options.SkipChanged || !version.Changed) && len(pairs) < limit {
			pairs = append(pairs, pair{key, string(version.Value)})
		}
	}
	return pairs
}

func (m *model) getOutcome(startTS Timestamp) (Outcome, bool) {
	outcome, found := m.outcomes[startTS]
	if !found || outcome.IsPrimary && startTS < m.primaryBelow || !outcome.IsPrimary && startTS < m.secondaryBelow {
		return Outcome{}, false
	}
	return outcome, true
}
