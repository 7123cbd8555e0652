//go:build !linux

package volume

import (
	"errors"
	"os"
)

// allocateRange extends file with length bytes of zeros at offset.
func allocateRange(file *os.File, offset, length int64) error {
	_, err := file.WriteAt(make([]byte, length), offset)
	return err
}

func preallocateBlocks(*os.File, int64) error { return errors.ErrUnsupported }
