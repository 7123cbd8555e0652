package diskfault

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// ListSSTables returns the paths of the engine's tables in a data directory.
func ListSSTables(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "store", "engine", "*.sst")) // The pattern is valid.
	return paths
}

// CorruptionStride is the distance in bytes between the bits that CorruptSSTables flips.
const CorruptionStride = 1024

// CorruptSSTables flips a bit in each data block of the first half of every table, so that a read of
// all keys must meet one.
func CorruptSSTables(directory string, random *rand.Rand) error {
	for _, path := range ListSSTables(directory) {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := random.IntN(CorruptionStride); offset < len(data)/2; offset += CorruptionStride {
			data[offset] ^= 1 << random.IntN(8)
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// CorruptLargestSSTable flips one bit in the largest table of an engine space, and returns the table's path.
func CorruptLargestSSTable(directory string, space uint32) (damagedPath string, err error) {
	return CorruptLargestSSTableAt(directory, space, 0.5)
}

// CorruptLargestSSTableAt is CorruptLargestSSTable for the byte at fraction of the table's size, from 0 to below 1.
func CorruptLargestSSTableAt(directory string, space uint32, fraction float64) (damagedPath string, err error) {
	var largest []byte
	for _, path := range ListSSTables(directory) {
		table, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		if len(table) <= len(largest) {
			continue
		}
		if startsWithPrefix(table, binary.BigEndian.AppendUint32(nil, space)) {
			damagedPath, largest = path, table
		}
	}
	if largest == nil {
		return "", fmt.Errorf("%s has no table of space %d", directory, space)
	}
	largest[int(fraction*float64(len(largest)))] ^= 1
	return damagedPath, os.WriteFile(damagedPath, largest, 0o600)
}

// sectorSize is the number of bytes that CorruptSSTableFooters overwrites.
const sectorSize = 512

func encodeStoredPrefix(space uint32, keyPrefix byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, space), 0, keyPrefix)
}

// HasSSTable reports whether CorruptSSTableFooters would find a table. It ignores those that a running node is writing or deleting.
func HasSSTable(directory string, space uint32, keyPrefix byte) bool {
	for _, path := range ListSSTables(directory) {
		table, err := os.ReadFile(path)
		if err != nil {
			continue
		}
		if startsWithPrefix(table, encodeStoredPrefix(space, keyPrefix)) {
			return true
		}
	}
	return false
}

// CorruptSSTableFooters zeroes the last sector of each table of an engine space whose keys start with keyPrefix.
func CorruptSSTableFooters(directory string, space uint32, keyPrefix byte) error {
	storedPrefix, damagedCount := encodeStoredPrefix(space, keyPrefix), 0
	for _, path := range ListSSTables(directory) {
		table, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if startsWithPrefix(table, storedPrefix) {
			clear(table[max(len(table)-sectorSize, 0):])
			if err := os.WriteFile(path, table, 0o600); err != nil {
				return err
			}
			damagedCount++
		}
	}
	if damagedCount == 0 {
		return fmt.Errorf("%s has no table of space %d with the key prefix %q", directory, space, keyPrefix)
	}
	return nil
}

// startsWithPrefix reports whether the lowest stored key of table has prefix. It is false for an unreadable table, such as
// the unfinished output of a killed node.
func startsWithPrefix(table, prefix []byte) bool {
	firstKey, err := readFirstKey(table)
	return err == nil && bytes.HasPrefix(firstKey, prefix)
}

// readFirstKey returns the lowest stored key of a table, or nil if it has only range deletions.
func readFirstKey(table []byte) ([]byte, error) {
	reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	iterator, err := reader.NewPointIter(context.Background(), sstable.IterOptions{})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	if entry := iterator.First(); entry != nil {
		return bytes.Clone(entry.K.UserKey), nil
	}
	return nil, iterator.Error()
}
