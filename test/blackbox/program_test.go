package blackbox

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/primakv/primakv"
)

const tagCount = 6

// program is a transaction to run. Every key that a SkipLocked scan returns is also deleted.
type program struct {
	shape      string
	isolation  primakv.Isolation
	operations []operation
}

// generator draws programs on registers (r/), counters (c/), queues (q/), states (s/) and write-once keys (w/).
type generator struct {
	*rand.Rand
	tag int // If not negative, the hash tag of all keys, which puts them on one shard.
}

func generateProgram(random *rand.Rand) program {
	g := generator{random, -1}
	if g.IntN(2) == 0 {
		g.tag = g.IntN(tagCount)
	}
	p := g.generateShape()
	if p.shape != "read-only" {
		// Nothing overwrites this key, so the final scan detects any lost or phantom commit.
		p.operations = append(p.operations, g.generatePut(g.generateUniqueKey("w")))
	}
	if g.IntN(8) == 0 {
		p.isolation = primakv.Snapshot
	}
	return p
}

func (g generator) generateShape() program {
	build := func(shape string, operations ...operation) program {
		return program{shape: shape, operations: operations}
	}
	first, second, counter := g.chooseKey("r", 12), g.chooseKey("r", 12), g.chooseKey("c", 2)
	if g.IntN(4) == 0 {
		return g.generateConditionalShape()
	}
	switch g.IntN(11) {
	case 0:
		return build("read-modify-write", makeGet(first), makeGet(second), g.generateWrite(first), g.generateWrite(second))
	case 1:
		return build("write-skew", makeGet(first), makeGet(second), g.generateWrite(first))
	case 2:
		return build("blind-write", g.generateWrite(first), g.generateWrite(second))
	case 3:
		return build("phantom", g.generateScan(), g.generateWrite(first))
	case 4:
		return build("add", g.generateAdd(counter), g.generateAdd(g.chooseKey("c", 2)))
	case 5:
		writes := []operation{g.generateAdd(counter), {Kind: deleteKind, Key: counter}, {Kind: putKind, Key: counter, Value: encodeInteger(g.Int64())}}
		return build("counter", makeGet(g.chooseKey("c", 2)), writes[g.IntN(3)], writes[g.IntN(3)])
	case 6:
		return build("enqueue", g.generatePut(g.generateUniqueKey("q")), g.generateAdd(counter))
	case 7:
		options := primakv.ScanOptions{SkipLocked: true, Limit: 1 + g.IntN(3)}
		return build("claim", operation{Kind: scanKind, Key: g.choosePrefix("q"), Options: options})
	case 8:
		return build("own-writes", g.generateWrite(first), g.generateAdd(counter), makeGet(first), makeGet(counter), g.generateScan())
	default:
		return build("read-only", makeGet(first), g.generateScan(), makeGet(counter), makeGet(second))
	}
}

// generateConditionalShape draws conditional writes of states, which have so few values that a random condition often holds.
func (g generator) generateConditionalShape() program {
	first, second := g.generateTransition(g.chooseKey("s", 3)+"a"), g.generateTransition(g.chooseKey("s", 3)+"b")
	return []program{
		{shape: "condition", operations: []operation{first}},
		{shape: "condition and add", operations: []operation{first, g.generateAdd(g.chooseKey("c", 2))}},
		{shape: "two conditions", operations: []operation{first, second}},
		{shape: "condition on a read key", operations: []operation{makeGet(first.Key), first}},
		{shape: "condition and read", operations: []operation{makeGet(second.Key), first}},
	}[g.IntN(5)]
}

func (g generator) generateTransition(key string) operation {
	states := [][]byte{nil, {}, []byte("set")}
	order := g.Perm(len(states))
	o := operation{Kind: putKind, Key: key, Value: states[order[0]], IsConditional: true, Expected: states[order[1]]}
	if o.Value == nil {
		o.Kind = deleteKind
	}
	return o
}

func (p program) hasReads() bool {
	return slices.ContainsFunc(p.operations, func(o operation) bool { return !o.isWrite() })
}

func generateWriteOnlyProgram(random *rand.Rand) program {
	for {
		if p := generateProgram(random); !p.hasReads() {
			return p
		}
	}
}

func (g generator) choosePrefix(table string) string {
	tag := g.tag
	if tag < 0 {
		tag = g.IntN(tagCount)
	}
	return fmt.Sprintf("%s/{%d}/", table, tag)
}

func (g generator) chooseKey(table string, keyCount int) string {
	return fmt.Sprintf("%s%02d", g.choosePrefix(table), g.IntN(keyCount))
}

func (g generator) generateUniqueKey(table string) string {
	return fmt.Sprintf("%s%016x", g.choosePrefix(table), g.Uint64())
}

func (g generator) generatePut(key string) operation {
	if g.IntN(20) == 0 {
		return operation{Kind: putKind, Key: key, Value: []byte{}}
	}
	return operation{Kind: putKind, Key: key, Value: fmt.Appendf(nil, "%016x", g.Uint64())}
}

func (g generator) generateWrite(key string) operation {
	if g.IntN(3) == 0 {
		return operation{Kind: deleteKind, Key: key}
	}
	return g.generatePut(key)
}

// generateAdd draws a 64-bit delta, so sums overflow, and a lost or repeated delta cannot cancel out.
func (g generator) generateAdd(key string) operation {
	return makeAdd(key, int64(g.Uint64()))
}

func (g generator) generateScan() operation {
	prefixes := []string{"r/", "c/", g.choosePrefix("r"), g.choosePrefix("r"), g.choosePrefix("c")}
	options := primakv.ScanOptions{Limit: g.IntN(4), Reverse: g.IntN(2) == 0, KeysOnly: g.IntN(5) == 0}
	return operation{Kind: scanKind, Key: prefixes[g.IntN(len(prefixes))], Options: options}
}
