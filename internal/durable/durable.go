// Package durable performs file system operations that survive a power loss once they return.
package durable

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that an interrupted WriteFile leaves behind.
const TemporarySuffix = ".tmp"

// WriteFile atomically creates or replaces the file at path.
func WriteFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return Rename(fileSystem, path+TemporarySuffix, path)
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Rename renames oldPath to newPath, which must be in the same directory.
func Rename(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// MakeDirectory creates the directory at path and its missing parents, for the owner only.
func MakeDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(path)
	if parent != path {
		if err := MakeDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
