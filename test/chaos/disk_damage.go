package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// diskDamage changes the data directory of a node that is down.
type diskDamage struct {
	name string
	// needsStaleCopy asks for an earlier copy of the directory at getCopyPath.
	needsStaleCopy bool
	// isLatent means that the node starts, and finds the damage later.
	isLatent bool
	// isPartial means that the log of a replica may remain intact, so that it resumes if the node has its marker.
	isPartial bool
	apply     func(directory string, random *rand.Rand) error
}

var diskDamages = []diskDamage{
	{name: "empty_disk", apply: func(directory string, _ *rand.Rand) error { return os.RemoveAll(directory) }},
	{name: "old_copy", needsStaleCopy: true, apply: restoreStaleCopy},
	{name: "torn_log_tail", isPartial: true, apply: tearLogTail},
	{name: "corrupt_log_block", apply: corruptLogBlock},
	{name: "corrupt_sstable_block", isLatent: true, isPartial: true, apply: corruptSSTables},
}

func getCopyPath(directory string) string { return directory + ".copy" }

func restoreStaleCopy(directory string, _ *rand.Rand) error {
	return errors.Join(os.RemoveAll(directory), os.Rename(getCopyPath(directory), directory))
}

// tearLogTail cuts the log within its last records. They may have been synced, as on a disk that
// ignores flush commands.
func tearLogTail(directory string, random *rand.Rand) error {
	return editLastSegment(directory, func(data []byte) []byte { return data[:max(len(data)-1-random.IntN(4096), 0)] })
}

func corruptLogBlock(directory string, random *rand.Rand) error {
	return editLastSegment(directory, func(data []byte) []byte {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		return data
	})
}

// editLastSegment passes edit the newest log segment that has data, without its padding.
func editLastSegment(directory string, edit func([]byte) []byte) error {
	paths, _ := filepath.Glob(filepath.Join(directory, "store", "wal", "????????????????.wal")) // The pattern is valid.
	for index := len(paths) - 1; index >= 0; index-- {
		data, err := os.ReadFile(paths[index])
		if err != nil {
			return err
		}
		if data = bytes.TrimRight(data, "\x00"); len(data) > 0 {
			return os.WriteFile(paths[index], edit(data), 0o600)
		}
	}
	return fmt.Errorf("%s has no log segment with data", directory)
}

func listSSTables(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "store", "engine", "*.sst")) // The pattern is valid.
	return paths
}

func statSSTables(directory string) (tables []os.FileInfo) {
	for _, path := range listSSTables(directory) {
		if info, err := os.Stat(path); err == nil { // A compaction may have deleted it.
			tables = append(tables, info)
		}
	}
	return tables
}

func sumSSTableBytes(directory string) (size int64) {
	for _, table := range statSSTables(directory) {
		size += table.Size()
	}
	return size
}

const corruptionStride = 1024

// corruptSSTables flips a bit in each data block of the first half of every table, so that a read of
// all keys must meet one.
func corruptSSTables(directory string, random *rand.Rand) error {
	for _, path := range listSSTables(directory) {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := random.IntN(corruptionStride); offset < len(data)/2; offset += corruptionStride {
			data[offset] ^= 1 << random.IntN(8)
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return err
		}
	}
	return nil
}
