package blackbox

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"strings"
)

// version is the value of a key (nil if absent) after a committed transaction.
type version struct {
	commitTS uint64
	value    []byte
	writer   *txnRecord
}

// model is the store that results from applying the committed transactions in timestamp order.
type model struct {
	versions   map[string][]version
	sortedKeys []string
}

func buildModel(history []*txnRecord) *model {
	committed := slices.DeleteFunc(slices.Clone(history), func(r *txnRecord) bool { return r.getCommitTS() == 0 })
	slices.SortFunc(committed, func(a, b *txnRecord) int { return cmp.Compare(a.getCommitTS(), b.getCommitTS()) })
	m := &model{versions: map[string][]version{}}
	for _, r := range committed {
		commitTS := r.getCommitTS()
		for _, o := range r.Operations {
			if o.isWrite() {
				value := applyWrite(m.getValue(o.Key, commitTS), o)
				m.versions[o.Key] = append(m.versions[o.Key], version{commitTS, value, r})
			}
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.versions))
	return m
}

func applyWrite(value []byte, write operation) []byte {
	if write.Kind != addKind {
		return write.Value
	}
	var integer [8]byte
	copy(integer[:], value)
	return encodeInteger(int64(binary.LittleEndian.Uint64(integer[:])) + write.Delta)
}

func encodeInteger(value int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(value)) }

// countVersions returns the number of versions of key at or below timestamp.
func (m *model) countVersions(key string, timestamp uint64) int {
	versions := m.versions[key]
	return sort.Search(len(versions), func(i int) bool { return versions[i].commitTS > timestamp })
}

func (m *model) getValue(key string, timestamp uint64) []byte {
	if count := m.countVersions(key, timestamp); count > 0 {
		return m.versions[key][count-1].value
	}
	return nil
}

// listKeys returns every key with prefix that was ever written.
func (m *model) listKeys(prefix string) []string {
	keys := m.sortedKeys[sort.SearchStrings(m.sortedKeys, prefix):]
	return keys[:sort.Search(len(keys), func(i int) bool { return !strings.HasPrefix(keys[i], prefix) })]
}

// findConcurrentWriter returns another transaction that changed key in (afterTS, CommitTS of r], or nil.
func (m *model) findConcurrentWriter(key string, afterTS uint64, r *txnRecord) *txnRecord {
	wasAbsent := m.getValue(key, afterTS) == nil
	for _, v := range m.versions[key][m.countVersions(key, afterTS):] {
		if v.commitTS > r.getCommitTS() {
			break
		}
		if v.writer != r && (v.value != nil || !wasAbsent) {
			return v.writer
		}
	}
	return nil
}
