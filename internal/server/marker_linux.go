package server

import (
	"os"
	"strings"
)

// DefaultRuntimeDirectory is the usual value of Config.RuntimeDirectory.
const DefaultRuntimeDirectory = "/dev/shm"

func readBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}
