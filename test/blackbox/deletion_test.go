package blackbox

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/primakv/primakv"
)

// TestDeletionHistory is TestHistory with updaters that delete, refill and scan ranges of the cold keys.
func TestDeletionHistory(t *testing.T) {
	runScenario(t, scenario{listFaults: (*faultInjector).listNodeFaults, generateUpdate: generateRangeProgram, updaterCount: *updaterCount})
}

// generateRangeProgram deletes more keys than it puts, so most ranges become empty and then get single keys.
func generateRangeProgram(random *rand.Rand) program {
	g := generator{random, -1}
	index := g.IntN(*coldKeyCount)
	key := formatColdKey(index)
	prefix := key[:len(key)-1-g.IntN(3)] // A range of 10, 100 or 1,000 keys.
	scan := operation{Kind: scanKind, Key: prefix, Options: primakv.ScanOptions{Limit: g.IntN(4), Reverse: g.IntN(2) == 0}}
	scan.Options.KeysOnly = scan.Options.Limit == 0
	p := program{operations: []operation{g.generatePut(fmt.Sprintf("w/%016x", g.Uint64()))}}
	switch draw := g.IntN(20); {
	case draw < 8:
		return program{shape: "range read", operations: []operation{scan, makeGet(key)}}
	case draw < 11:
		p.shape = "range delete"
		keyCount := []int{10, 10, 100}[g.IntN(3)]
		for offset := range keyCount {
			p.operations = append(p.operations, operation{Kind: deleteKind, Key: formatColdKey(index - index%keyCount + offset)})
		}
	case draw < 13:
		p.shape = "range refill"
		for offset := range 10 {
			p.operations = append(p.operations, generateColdPut(random, formatColdKey(index-index%10+offset)))
		}
	case draw < 16:
		p.shape = "range claim"
		p.operations = append(p.operations, operation{Kind: scanKind, Key: prefix, Options: primakv.ScanOptions{SkipLocked: true, Limit: 1 + g.IntN(5)}})
	default:
		p.shape = "range insert"
		p.operations = append(p.operations, scan, generateColdPut(random, key))
	}
	return p
}
