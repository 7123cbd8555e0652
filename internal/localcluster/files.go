package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// lockDirectory creates directory if needed and locks it until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", directory, err)
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another process", directory)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	return file, nil
}

// readLastLine returns the end of a log for an error message, or why it cannot be read.
func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	const maxLineSize = 2048
	_, _ = file.Seek(-maxLineSize, io.SeekEnd) // A shorter file is read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
