package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollerSeesAnInterruptWhileItEnablesTheGate(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	interruptWaitAfter := func(delay time.Duration) {
		done := make(chan struct{})
		go func() {
			p.waitForEvents()
			close(done)
		}()
		for start := time.Now(); time.Since(start) < delay; { // A sleep is not precise enough.
			continue
		}
		p.interrupt()
		receive(t, done)
	}
	for round := range time.Duration(2500) {
		interruptWaitAfter(200 * time.Microsecond) // It leaves socketSet on the ready list of gate.
		p.setGate(false)
		interruptWaitAfter(round % 100 * 300 * time.Nanosecond)
	}
}
