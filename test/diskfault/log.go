// Package diskfault damages the files in the data directory of a stopped node. Package syncfault
// injects faults into a running one.
package diskfault

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// TearLogTail cuts the log within its last records. They may have been synced, as on a disk that
// ignores flush commands.
func TearLogTail(directory string, random *rand.Rand) error {
	return editLastSegment(directory, func(data []byte) []byte { return data[:max(len(data)-1-random.IntN(4096), 0)] })
}

// CorruptLogBlock flips a bit in the newest log segment that has data.
func CorruptLogBlock(directory string, random *rand.Rand) error {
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
