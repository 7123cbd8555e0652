//go:build !linux

package volume

import "os"

// allocateRange extends file with length bytes of zeros at offset.
func allocateRange(file *os.File, offset, length int64) (err error) {
	zeros := make([]byte, ballastStep)
	for end := offset + length; offset < end && err == nil; offset += ballastStep {
		_, err = file.WriteAt(zeros[:min(end-offset, ballastStep)], offset)
	}
	return err
}
