package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
)

// publishFile durably creates path, for the owner only, with what write produces. path appears
// complete or not at all, and an existing one is never replaced.
func publishFile(path string, write func(io.Writer) error) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*"+durable.TemporarySuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := linkFile(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

// linkFile prefers a hard link, which unlike a rename fails if newPath exists. Some file systems,
// such as mounted object stores, have none.
func linkFile(oldPath, newPath string) error {
	if os.Link(oldPath, newPath) == nil {
		return nil
	}
	if err := checkAbsent(newPath); err != nil {
		return err
	}
	return os.Rename(oldPath, newPath)
}

func checkAbsent(path string) error {
	switch _, err := os.Lstat(path); {
	case err == nil:
		return fmt.Errorf("%s: %w, and a backup never overwrites one", path, fs.ErrExist)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}
