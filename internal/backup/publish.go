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

// CheckPath returns the error, if any, with which Create would refuse path. It leaves no file.
func CheckPath(path string) error {
	file, err := createTemporaryFile(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Remove(file.Name()))
}

// createTemporaryFile creates an empty file next to path, which must be absent.
func createTemporaryFile(path string) (*os.File, error) {
	if path == "" {
		return nil, errors.New("the path of the backup is empty")
	}
	if err := checkAbsent(path); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+durable.TemporarySuffix)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok { // It names the temporary file.
		return nil, fmt.Errorf("create %s: %w", path, pathError.Err)
	}
	return file, err
}

// publishFile durably creates path, for the owner only, with what write produces. path appears
// complete or not at all, and an existing one is never replaced.
func publishFile(path string, write func(io.Writer) error) error {
	file, err := createTemporaryFile(path)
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
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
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
