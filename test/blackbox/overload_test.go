package blackbox

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/primakv/primakv"
)

const (
	coldValueSize = 1 << 10
	hotKeyCount   = 4
	loadBatchSize = 500
)

// The numbers of Update calls that returned ErrOverloaded and ErrUnavailable.
var overloadedCount, unavailableCount atomic.Int64

func countRefusal(err error) {
	if errors.Is(err, primakv.ErrOverloaded) {
		overloadedCount.Add(1)
	}
	if errors.Is(err, primakv.ErrUnavailable) {
		unavailableCount.Add(1)
	}
}

func formatColdKey(index int) string { return fmt.Sprintf("cold/%08d", index) }

// generateColdPut draws a value that does not compress.
func generateColdPut(random *rand.Rand, key string) operation {
	value := make([]byte, 0, coldValueSize)
	for len(value) < coldValueSize {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return operation{Kind: putKind, Key: key, Value: value}
}

// loadColdKeys writes the -cold-keys values, which may exceed the nodes' memory.
func loadColdKeys(t *testing.T, client *primakv.Client) []*txnRecord {
	ctx, cancel := context.WithTimeout(t.Context(), livenessTimeout)
	defer cancel()
	w := &worker{clients: []*primakv.Client{client}, random: rand.New(rand.NewPCG(*seed, 1<<32))}
	for first := 0; first < *coldKeyCount; first += loadBatchSize {
		p := program{shape: "load"}
		for index := first; index < min(first+loadBatchSize, *coldKeyCount); index++ {
			p.operations = append(p.operations, generateColdPut(w.random, formatColdKey(index)))
		}
		requireNoError(t, w.recordUpdate(ctx, p))
	}
	return w.history
}

// updateUntilDone calls Update with timeouts from 160 ms to 5 s, so that the client refuses some calls.
func (w *worker) updateUntilDone(done context.Context, generate func(*rand.Rand) program) {
	for done.Err() == nil {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout>>w.random.IntN(6))
		if w.recordUpdate(ctx, generate(w.random)) != nil {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}
}

// generateUpdate draws a program on cold keys, which rarely conflict, or on hot keys, which have retry queues.
func generateUpdate(random *rand.Rand) program {
	g := generator{random, -1}
	first, second := formatColdKey(g.IntN(*coldKeyCount)), formatColdKey(g.IntN(*coldKeyCount))
	marker := g.generatePut(fmt.Sprintf("w/%016x", g.Uint64()))
	switch draw := g.IntN(200); {
	case draw == 0:
		first, second = fmt.Sprintf("hot/%d", g.IntN(hotKeyCount)), fmt.Sprintf("hot/%d", g.IntN(hotKeyCount))
		return program{shape: "hot", operations: []operation{makeGet(first), makeGet(second), marker, g.generatePut(first), g.generatePut(second)}}
	case draw < 50:
		return program{shape: "cold read", operations: []operation{makeGet(first), makeGet(second)}}
	case draw < 60:
		return program{shape: "cold delete", operations: []operation{makeGet(first), {Kind: deleteKind, Key: second}, marker}}
	default:
		return program{shape: "cold write", operations: []operation{makeGet(first), makeGet(second), generateColdPut(random, first), marker}}
	}
}
