package main

import (
	"bytes"
	"context"
	"fmt"

	"github.com/primakv/primakv"
)

// table is a range of numbered keys whose values repeat the key. A prefix with a hash tag puts it on
// one shard.
type table struct {
	prefix    string
	valueSize int
}

func (t table) getKey(index int) []byte { return fmt.Appendf(nil, "%s%09d", t.prefix, index) }

func (t table) getValue(index int) []byte {
	key := t.getKey(index)
	return bytes.Repeat(key, t.valueSize/len(key)+1)[:t.valueSize]
}

func (t table) checkValue(index int, value []byte) error {
	if !bytes.Equal(value, t.getValue(index)) {
		return fmt.Errorf("key %s has an unexpected value of %d bytes", t.getKey(index), len(value))
	}
	return nil
}

func (t table) putRange(txn *primakv.Txn, start, count int) error {
	for index := start; index < start+count; index++ {
		if err := txn.Put(t.getKey(index), t.getValue(index)); err != nil {
			return err
		}
	}
	return nil
}

func (t table) deleteRange(txn *primakv.Txn, start, count int) error {
	for index := start; index < start+count; index++ {
		if err := txn.Delete(t.getKey(index)); err != nil {
			return err
		}
	}
	return nil
}

func (t table) checkGet(ctx context.Context, txn *primakv.Txn, index int) error {
	value, err := txn.Get(ctx, t.getKey(index))
	if err != nil {
		return err
	}
	return t.checkValue(index, value)
}

func (t table) checkBatchGet(ctx context.Context, txn *primakv.Txn, start, count int) error {
	keys := make([][]byte, count)
	for offset := range keys {
		keys[offset] = t.getKey(start + offset)
	}
	values, err := txn.BatchGet(ctx, keys)
	for offset := 0; offset < count && err == nil; offset++ {
		err = t.checkValue(start+offset, values[offset])
	}
	return err
}

// checkScan scans from the index start, and expects count consecutive entries from firstExpected.
func (t table) checkScan(ctx context.Context, txn *primakv.Txn, start, firstExpected, count int) error {
	index := firstExpected
	for entry, err := range txn.Scan(ctx, t.getKey(start), primakv.PrefixEnd([]byte(t.prefix)), primakv.ScanOptions{Limit: count}) {
		if err == nil {
			err = t.checkValue(index, entry.Value)
		}
		if err != nil {
			return err
		}
		index++
	}
	if index-firstExpected != count {
		return fmt.Errorf("scan of %s returned %d entries, expected %d", t.prefix, index-firstExpected, count)
	}
	return nil
}
