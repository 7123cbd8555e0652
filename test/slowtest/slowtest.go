// Package slowtest keeps slow tests, and those that need root, out of a plain `go test ./...`.
package slowtest

import (
	"os"
	"testing"
)

// Variable is the environment variable that enables these tests when it is 1.
const Variable = "PRIMAKV_SLOW_TESTS"

// IsEnabled reports whether Variable is 1.
func IsEnabled() bool { return os.Getenv(Variable) == "1" }

// Require skips the test unless Variable is 1.
func Require(t testing.TB) {
	t.Helper()
	if !IsEnabled() {
		t.Skipf("slow or needs root: set %s=1 to run it", Variable)
	}
}
