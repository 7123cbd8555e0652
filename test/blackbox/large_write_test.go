package blackbox

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
)

const (
	largeValueSize  = 64 << 10
	largeKeyCount   = 512
	valuePoolSize   = 16 << 20
	bytesPerFault   = 160 << 20 // A node of 5 receives 3/5 of this, which fills three log segments of 32 MiB.
	largePutsPerTxn = 2
)

// TestLargeWriteHistory is TestHistory with enough writes before each fault to fill several log segments.
func TestLargeWriteHistory(t *testing.T) {
	writer := &largeWriter{valuePool: make([]byte, valuePoolSize+largeValueSize)}
	_, err := rand.NewChaCha8([32]byte{}).Read(writer.valuePool)
	requireNoError(t, err)
	runScenario(t, scenario{listFaults: writer.listFaults, generateUpdate: writer.generateProgram, updaterCount: *updaterCount})
}

// largeWriter draws programs whose values are slices of valuePool, so that the history stays small.
type largeWriter struct {
	valuePool      []byte
	generatedBytes atomic.Int64
}

func (w *largeWriter) generateProgram(random *rand.Rand) program {
	g := generator{random, -1}
	chooseKey := func() string { return fmt.Sprintf("large/%04d", g.IntN(largeKeyCount)) }
	if g.IntN(8) == 0 {
		return program{shape: "large read", operations: []operation{makeGet(chooseKey())}}
	}
	p := program{shape: "large write", operations: []operation{g.generatePut(fmt.Sprintf("w/%016x", g.Uint64()))}}
	for range largePutsPerTxn {
		p.operations = append(p.operations, operation{Kind: putKind, Key: chooseKey(), Value: w.valuePool[g.IntN(valuePoolSize):][:largeValueSize]})
	}
	w.generatedBytes.Add(largePutsPerTxn * largeValueSize)
	return p
}

func (w *largeWriter) listFaults(f *faultInjector) []fault {
	delayUntilWritten := func(inject func()) func() {
		return func() {
			w.generatedBytes.Store(0)
			waitUntil(f.t, "the updaters have filled several log segments", func() error {
				if byteCount := w.generatedBytes.Load(); byteCount < bytesPerFault {
					return fmt.Errorf("generated %d bytes, expected %d", byteCount, bytesPerFault)
				}
				return nil
			})
			inject()
		}
	}
	return []fault{
		{"kill one node", delayUntilWritten(func() { f.restartNodes(f.chooseNodes(1), syscall.SIGKILL) })},
		{"kill all nodes", delayUntilWritten(func() { f.restartNodes(f.members, syscall.SIGKILL) })},
		{"kill all nodes and wipe one disk", delayUntilWritten(f.wipeDiskDuringRestart)},
	}
}
