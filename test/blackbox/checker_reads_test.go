package blackbox

import (
	"bytes"
	"slices"
	"strings"

	"github.com/primakv/primakv"
)

// snapshotView is what a transaction must read: its snapshot, overlaid with its own writes.
type snapshotView struct {
	model     *model
	readTS    uint64
	ownWrites map[string][]byte
}

func (v snapshotView) getValue(key string) []byte {
	if value, ok := v.ownWrites[key]; ok {
		return value
	}
	return v.model.getValue(key, v.readTS)
}

func (v snapshotView) scanPrefix(prefix string, options primakv.ScanOptions) (entries []entry) {
	keys := slices.Clone(v.model.listKeys(prefix))
	for key := range v.ownWrites {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	if options.Reverse {
		slices.Reverse(keys)
	}
	for _, key := range slices.Compact(keys) {
		if value := v.getValue(key); value != nil && (options.Limit == 0 || len(entries) < options.Limit) {
			if options.KeysOnly {
				value = nil
			}
			entries = append(entries, entry{key, value})
		}
	}
	return entries
}

func isSameValue(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

// checkReads compares every result with the model at readTS, whether or not the transaction committed.
func (c *checker) checkReads(r *txnRecord, readTS uint64) {
	view := snapshotView{c.model, readTS, map[string][]byte{}}
	checkValue := func(key string, actual []byte) {
		if expected := view.getValue(key); !isSameValue(actual, expected) {
			c.addViolation(badRead, r, "key %q is %q, expected %q", key, actual, expected)
		}
	}
	for _, o := range r.Operations {
		switch {
		case o.isWrite():
			view.ownWrites[o.Key] = applyWrite(view.getValue(o.Key), o)
		case o.Kind == getKind:
			checkValue(o.Key, o.Value)
		case o.Options.SkipLocked:
			for index, e := range o.Entries {
				checkValue(e.Key, e.Value)
				if index >= o.Options.Limit || !strings.HasPrefix(e.Key, o.Key) || index > 0 && e.Key <= o.Entries[index-1].Key {
					c.addViolation(badRead, r, "key %q at index %d is outside the scan's order, range or limit", e.Key, index)
				}
			}
		default:
			c.compareEntries(r, o, view.scanPrefix(o.Key, o.Options))
		}
	}
}

func (c *checker) compareEntries(r *txnRecord, scan operation, expected []entry) {
	for index := range min(len(expected), len(scan.Entries)) {
		if actual := scan.Entries[index]; actual.Key != expected[index].Key || !isSameValue(actual.Value, expected[index].Value) {
			c.addViolation(badRead, r, "scan %q has %q at index %d, expected %q", scan.Key, actual, index, expected[index])
			return
		}
	}
	if len(scan.Entries) != len(expected) {
		c.addViolation(badRead, r, "scan %q has %d entries, expected %d", scan.Key, len(scan.Entries), len(expected))
	}
}

// checkConflicts requires that the keys on which a committed transaction depends did not change under it.
func (c *checker) checkConflicts(r *txnRecord) {
	for _, o := range r.Operations {
		if o.Kind == addKind || !o.isWrite() && r.Isolation == primakv.Snapshot {
			continue
		}
		afterTS := r.ID.StartTS
		if r.HasNoSnapshot || o.IsConditional && r.Isolation == primakv.Serializable && !slices.ContainsFunc(r.Operations, func(other operation) bool {
			return other.Kind == getKind && other.Key == o.Key
		}) {
			afterTS = r.getCommitTS() - 1 // A blind write conflicts only with a version at its own timestamp.
		}
		for _, key := range c.listCoveredKeys(o) {
			if writer := c.findConcurrentWriter(key, afterTS, r); writer != nil {
				c.addViolation(missedConflict, r, "%s covers key %q, which %v changed at %d", o.Kind, key, writer.ID, writer.getCommitTS())
			}
		}
	}
}

// listCoveredKeys returns the keys that o wrote or read, including the absent keys in a scanned range.
func (c *checker) listCoveredKeys(o operation) (keys []string) {
	switch {
	case o.Kind != scanKind:
		return []string{o.Key}
	case o.Options.SkipLocked:
		for _, e := range o.Entries {
			keys = append(keys, e.Key)
		}
		return keys
	case o.Options.Limit == 0 || len(o.Entries) < o.Options.Limit:
		return c.listKeys(o.Key)
	}
	lastKey := o.Entries[len(o.Entries)-1].Key
	return slices.DeleteFunc(slices.Clone(c.listKeys(o.Key)), func(key string) bool {
		return key != lastKey && (key < lastKey) == o.Options.Reverse
	})
}
