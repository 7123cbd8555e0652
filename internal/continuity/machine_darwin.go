package continuity

import "golang.org/x/sys/unix"

// bootClockID continues while macOS sleeps.
const bootClockID = unix.CLOCK_MONOTONIC
