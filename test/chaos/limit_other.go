//go:build !linux

package chaos

import "errors"

func limitFileSize(int, uint64) error {
	return errors.New("limiting the file size of another process needs Linux")
}
