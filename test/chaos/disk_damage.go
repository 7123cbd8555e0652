package chaos

import (
	"errors"
	"math/rand/v2"
	"os"

	"github.com/primakv/primakv/test/diskfault"
)

// diskDamage changes the data directory of a node that is down.
type diskDamage struct {
	name string
	// needsStaleCopy asks for an earlier copy of the directory at getCopyPath.
	needsStaleCopy bool
	// isLatent means that the node starts, and finds the damage later.
	isLatent bool
	apply    func(directory string, random *rand.Rand) error
}

var diskDamages = []diskDamage{
	{name: "empty_disk", apply: func(directory string, _ *rand.Rand) error { return os.RemoveAll(directory) }},
	{name: "stale_copy", needsStaleCopy: true, apply: restoreStaleCopy},
	{name: "torn_log_tail", apply: diskfault.TearLogTail},
	{name: "corrupt_log_block", apply: diskfault.CorruptLogBlock},
	{name: "corrupt_sstable_block", isLatent: true, apply: diskfault.CorruptSSTables},
}

func getCopyPath(directory string) string { return directory + ".copy" }

func restoreStaleCopy(directory string, _ *rand.Rand) error {
	return errors.Join(os.RemoveAll(directory), os.Rename(getCopyPath(directory), directory))
}

func statSSTables(directory string) (tables []os.FileInfo) {
	for _, path := range diskfault.ListSSTables(directory) {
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
