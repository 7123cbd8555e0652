package keyspace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// A ChangeMap with more than maxChangeSteps steps is reduced to at most half as many.
	maxChangeSteps = 256
	// maxStepStartSize is the length of the prefix by which MarkKey identifies a key.
	maxStepStartSize = 64
)

// ChangeStep assigns Version to the keys from Start to the Start of the next step.
type ChangeStep struct {
	Start   []byte // Immutable.
	Version uint64
}

// ChangeMap holds, for each key, an upper bound of the version at which it last changed. To keep its size
// bounded, it raises the bounds of the narrowest ranges first.
//
// Invariant: the first Start is empty, the others ascend, and adjacent versions differ.
type ChangeMap []ChangeStep

// NewChangeMap returns a map in which all keys have version.
func NewChangeMap(version uint64) ChangeMap { return ChangeMap{{Version: version}} }

// findStep returns the index of the step that contains key.
func (m ChangeMap) findStep(key []byte) int {
	low, high := 0, len(m)
	for high-low > 1 {
		if middle := (low + high) / 2; bytes.Compare(m[middle].Start, key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// GetEnd returns the end of the step at index, or nil for the last one.
func (m ChangeMap) GetEnd(index int) []byte {
	if index+1 == len(m) {
		return nil
	}
	return m[index+1].Start
}

// MarkKey is MarkRange for one key, which it does not retain.
func (m *ChangeMap) MarkKey(key []byte, version uint64) {
	index := m.findStep(key)
	switch {
	case (*m)[index].Version == version:
	case len(key) > maxStepStartSize:
		m.MarkRange(bytes.Clone(key[:maxStepStartSize]), PrefixEnd(key[:maxStepStartSize]), version)
	default:
		end := Successor(key)
		m.markFromStep(index, end[:len(key):len(key)], end, version)
	}
}

// MarkRange assigns version, which no key exceeds, to the range [start, end). An empty end means no upper bound,
// and any other must be above start. It retains both.
func (m *ChangeMap) MarkRange(start, end []byte, version uint64) {
	m.markFromStep(m.findStep(start), start, end, version)
}

// markFromStep is MarkRange for a start in the step at index first.
func (m *ChangeMap) markFromStep(first int, start, end []byte, version uint64) {
	steps, last := *m, first
	for last+1 < len(steps) && (len(end) == 0 || bytes.Compare(steps[last+1].Start, end) <= 0) {
		last++
	}
	if !bytes.Equal(steps[first].Start, start) {
		first++
	}
	replacement := make([]ChangeStep, 0, 2)
	if first == 0 || steps[first-1].Version != version {
		replacement = append(replacement, ChangeStep{start, version})
	}
	if len(end) > 0 && steps[last].Version != version {
		replacement = append(replacement, ChangeStep{end, steps[last].Version})
	}
	if *m = slices.Replace(steps, first, last+1, replacement...); len(*m) > maxChangeSteps {
		m.reduceSteps()
	}
}

// FindChange returns the lowest key at or above start that may have changed after version.
func (m ChangeMap) FindChange(start []byte, version uint64) (key []byte, found bool) {
	for _, step := range m[m.findStep(start):] {
		if step.Version > version {
			return slices.MaxFunc([][]byte{start, step.Start}, bytes.Compare), true
		}
	}
	return nil, false
}

// reduceSteps joins the narrowest steps to a neighbour with a higher version.
func (m *ChangeMap) reduceSteps() {
	type candidate struct{ index, width int }
	candidates := make([]candidate, 0, len(*m))
	for len(*m) > maxChangeSteps/2 {
		steps := *m
		candidates = candidates[:0]
		for index, step := range steps {
			if steps.findNextVersion(index) > step.Version {
				candidates = append(candidates, candidate{index, estimateWidth(step.Start, steps.GetEnd(index))})
			}
		}
		slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(a.width-b.width, a.index-b.index) })
		for _, narrow := range candidates[:min(len(candidates), (len(steps)-maxChangeSteps/2+1)/2)] {
			steps[narrow.index].Version = steps.findNextVersion(narrow.index)
		}
		*m = slices.CompactFunc(steps, func(a, b ChangeStep) bool { return a.Version == b.Version })
	}
}

// findNextVersion returns the lowest version of a neighbour that exceeds that of the step at index, or else the step's own.
func (m ChangeMap) findNextVersion(index int) uint64 {
	own := m[index].Version
	next := own
	for _, neighbour := range m[max(index-1, 0):min(index+2, len(m))] {
		if neighbour.Version > own && (next == own || neighbour.Version < next) {
			next = neighbour.Version
		}
	}
	return next
}

// estimateWidth returns about the binary logarithm of end - start, where a key is a fraction in base 256, and an empty end is 1.
func estimateWidth(start, end []byte) int {
	if len(end) == 0 {
		return 0
	}
	prefixSize := 0
	for prefixSize < len(start) && start[prefixSize] == end[prefixSize] {
		prefixSize++
	}
	var low, high [8]byte
	copy(low[:], start[prefixSize:])
	copy(high[:], end[prefixSize:])
	return bits.Len64(binary.BigEndian.Uint64(high[:])-binary.BigEndian.Uint64(low[:])) - 8*(prefixSize+len(low))
}
