package engine

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A table that the manifest names and the directory lacks is a damaged table. Pebble reports it as one
// only if the directory listed it at opening, and otherwise can neither list nor excise any table.

func getTableName(number fmt.Stringer) string { return number.String() + tableExtension }

// List includes the missing tables.
func (f checkedFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return append(names, f.engine.missingTables...), err
}

// findMissingTables returns the names of the tables of db, which is read-only, that have no file.
//
// A manifest that has lost its last edits also names deleted tables. Their data is then in later tables that it does
// not name, and that Pebble would delete. Such a table makes the result an ErrCorrupt, unless the manifest is known
// to be complete: it is then the output of an interrupted flush or compaction.
func (p *Pebble) findMissingTables(db *pebble.DB) ([]string, error) {
	names, err := p.config.fileSystem.List(p.config.Directory)
	if err != nil {
		return nil, err
	}
	missing := map[uint64]string{}
	for _, level := range db.DebugCurrentVersion().Levels { // db.SSTables fails if a table is missing.
		for table := range level.All() {
			missing[uint64(table.TableBacking.DiskFileNum)] = getTableName(table.TableBacking.DiskFileNum)
		}
	}
	var lastUnreferenced uint64
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, tableExtension), 10, 64)
		switch {
		case err != nil || filepath.Ext(name) != tableExtension:
		case missing[number] == "":
			lastUnreferenced = max(lastUnreferenced, number)
		default:
			delete(missing, number)
		}
	}
	if numbers := slices.Sorted(maps.Keys(missing)); len(numbers) > 0 && numbers[0] < lastUnreferenced {
		isComplete, err := p.hasManifestAllDeletions()
		if err != nil {
			return nil, err
		}
		if !isComplete {
			return nil, fmt.Errorf("%w: table %s is missing, and the manifest lacks the later table %d", ErrCorrupt, missing[numbers[0]], lastUnreferenced)
		}
	}
	return slices.Collect(maps.Values(missing)), nil
}

// checkTableIsObsolete returns a corruption error if table, whose file does not exist, is still part of the database.
// Pebble deletes a file only after the manifest edit that removes its table.
func (p *Pebble) checkTableIsObsolete(table pebble.SSTableInfo) error {
	tables, err := p.listTables()
	if slices.ContainsFunc(tables, func(current pebble.SSTableInfo) bool { return current.BackingSSTNum == table.BackingSSTNum }) {
		return fmt.Errorf("table %s is missing: %w", getTableName(table.BackingSSTNum), pebble.ErrCorruption)
	}
	return err
}
