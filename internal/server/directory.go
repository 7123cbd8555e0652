package server

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/durable"
	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/internal/wal"
)

const (
	lockFileName   = "LOCK"
	formatFileName = "FORMAT"
	formatTemplate = "primakv data format %d\n"
	// formatVersion is that of a new or converted directory. Only the version of its cluster raises it further.
	formatVersion = int(clusterversion.Base)
)

// dataDirectory is a locked directory of the current format:
//
//	LOCK, FORMAT
//	UNKNOWN_PEERS, store/ONLY_COPY   see only_copy.go
//	store/RECOVERY_SOURCE            likewise
//	store/wal, store/engine          created together, in store.tmp
//	damaged-TIME/                    a former store, which only an operator deletes
type dataDirectory struct {
	path    string
	lock    io.Closer
	version int // The content of FORMAT.
}

// openDataDirectory creates the directory if needed. It writes nothing to one that it cannot use.
func openDataDirectory(path string) (*dataDirectory, error) {
	directory := &dataDirectory{}
	if err := directory.open(path); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return directory, nil
}

func (d *dataDirectory) open(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(vfs.Default, path); err != nil {
		return err
	}
	// Within one process, vfs detects a second lock by its path.
	if d.path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	version, err := d.readFormatVersion(vfs.Default)
	if err != nil {
		return err
	}
	d.lock, err = vfs.Default.Lock(d.getPath(lockFileName))
	if volume.IsOutOfSpace(err) && volume.ReleaseBallast(d.path) {
		d.lock, err = vfs.Default.Lock(d.getPath(lockFileName))
	}
	if _, isOpenError := errors.AsType[*fs.PathError](err); isOpenError {
		return err
	}
	if err != nil {
		return fmt.Errorf("in use by another server: %w", err)
	}
	if d.version = version; version < formatVersion {
		if err := d.upgradeFormat(version); err != nil {
			return errors.Join(err, d.lock.Close())
		}
	}
	return nil
}

// upgradeFormat converts no data. The new version in FORMAT keeps earlier builds out.
func (d *dataDirectory) upgradeFormat(version int) error {
	// A release without a ballast may have filled the disk.
	if err := wal.RemoveSpareFile(filepath.Join(d.path, storeDirectoryName, logDirectoryName)); err != nil {
		return err
	}
	if version == 1 {
		if err := durable.WriteFile(vfs.Default, d.getPath(unknownPeersFileName), nil); err != nil {
			return err
		}
	}
	return d.writeFormatVersion(formatVersion)
}

func (d *dataDirectory) writeFormatVersion(version int) error {
	d.version = version
	return durable.WriteFile(vfs.Default, d.getPath(formatFileName), fmt.Appendf(nil, formatTemplate, version))
}

// readFormatVersion returns 0 for a new directory. A store whose FORMAT file is damaged, unreadable or missing counts as
// version 1, so that the upgrade rewrites that file. The log and the engine check their own versions.
func (d *dataDirectory) readFormatVersion(fileSystem vfs.FS) (int, error) {
	content, err := durable.ReadFile(fileSystem, d.getPath(formatFileName))
	isMissing := errors.Is(err, fs.ErrNotExist)
	isUnreadable := errors.Is(err, syscall.EIO) && d.hasStore()
	if err != nil && !isMissing && !isUnreadable {
		return 0, err
	}
	var version int
	_, err = fmt.Sscanf(string(content), formatTemplate, &version)
	switch isValid := err == nil && version >= 1; {
	case isValid && version > int(clusterversion.Latest):
		return 0, fmt.Errorf("format version %d is newer than version %d, which this build supports: upgrade primakv, since a finalized upgrade cannot be rolled back; "+
			"if no newer build has used this directory, its %s file is damaged: delete that file", version, clusterversion.Latest, formatFileName)
	case isValid:
		return version, nil
	case d.hasStore():
		return 1, nil
	case isMissing:
		return 0, d.checkEmpty()
	}
	return 0, fmt.Errorf("not a PrimaKV data directory: its %s file holds %.40q", formatFileName, content)
}

func (d *dataDirectory) hasStore() bool {
	_, logErr := os.Stat(filepath.Join(d.path, storeDirectoryName, logDirectoryName))
	_, engineErr := os.Stat(filepath.Join(d.path, storeDirectoryName, engineDirectoryName))
	return logErr == nil && engineErr == nil
}

// checkEmpty allows what a mount point or an interrupted first start holds.
func (d *dataDirectory) checkEmpty() error {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if !slices.Contains([]string{"lost+found", lockFileName, formatFileName + durable.TemporarySuffix}, entry.Name()) {
			return fmt.Errorf("not empty and not a PrimaKV data directory: it holds %q but no %s file", entry.Name(), formatFileName)
		}
	}
	return err
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }
