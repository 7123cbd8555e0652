// Package clockskew gives each process its own clocks, without a hook in the product and without
// touching the machine's clock. It needs Linux.
//
// A build overlay makes the standard library's time.Now, time.Since and time.Until add offsets that
// the process maps from the file EXECUTABLE.clock-PID. Timers that are already running in the Go
// runtime keep their real durations.
package clockskew

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const offsetFileSize = 16

//go:embed offsets.go.txt
var offsetsSource []byte

// WriteOverlay writes the patched sources to outputDirectory, and returns the value for the -overlay
// flag of the toolchain in goRoot.
func WriteOverlay(goRoot, outputDirectory string) (string, error) {
	originalPath := filepath.Join(goRoot, "src", "time", "time.go")
	original, err := os.ReadFile(originalPath)
	if err != nil {
		return "", err
	}
	patched := string(original)
	for call, replacement := range map[string]string{":= runtimeNow()": ":= skewedNow()", "runtimeNano()-startNano": "skewedNano()-startNano"} {
		if !strings.Contains(patched, call) {
			return "", fmt.Errorf("%s does not contain %q: adapt package clockskew to this Go version", originalPath, call)
		}
		patched = strings.ReplaceAll(patched, call, replacement)
	}
	timePath, offsetsPath := filepath.Join(outputDirectory, "time.go"), filepath.Join(outputDirectory, "offsets.go")
	overlay, err := json.Marshal(struct{ Replace map[string]string }{map[string]string{
		originalPath: timePath,
		filepath.Join(filepath.Dir(originalPath), "offsets.go"): offsetsPath,
	}})
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, errors.Join(err,
		os.WriteFile(timePath, []byte(patched), 0o600),
		os.WriteFile(offsetsPath, offsetsSource, 0o600),
		os.WriteFile(overlayPath, overlay, 0o600))
}

// Shift moves the clocks of the process pid, whose executable was built with the overlay.
// monotonicJump must not be negative, since no operating system moves that clock backward.
func Shift(executable string, pid int, wallJump, monotonicJump time.Duration) error {
	file, err := os.OpenFile(fmt.Sprintf("%s.clock-%d", executable, pid), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(offsetFileSize); err != nil {
		return err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, offsetFileSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return err
	}
	offsets := (*[2]atomic.Int64)(unsafe.Pointer(&memory[0]))
	offsets[0].Add(int64(wallJump))
	offsets[1].Add(int64(monotonicJump))
	return syscall.Munmap(memory)
}
