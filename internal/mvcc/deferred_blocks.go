package mvcc

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"github.com/primakv/primakv/internal/engine"
)

// A deferred block may hold any key, so no key is readable without all of them. A checkpoint therefore stores their parity,
// from which a reader rebuilds one damaged block of each group. Block n belongs to the group n % parityGroupCount.

// parityGroupCount is also the number of adjacent blocks that can be rebuilt.
const parityGroupCount = 4

// blockLengthSize is the size of the length that precedes each block in a parity.
const blockLengthSize = 4

// parity is the XOR of blocks, each preceded by its length and padded with zeros.
type parity []byte

func (p *parity) addBlock(block []byte) {
	*p = append(*p, make([]byte, max(blockLengthSize+len(block)-len(*p), 0))...)
	binary.LittleEndian.PutUint32(*p, binary.LittleEndian.Uint32(*p)^uint32(len(block)))
	subtle.XORBytes((*p)[blockLengthSize:], (*p)[blockLengthSize:], block)
}

// getBlock requires that all other blocks have been added twice.
func (p parity) getBlock() []byte { return p[blockLengthSize:][:binary.LittleEndian.Uint32(p)] }

type parityGroups [parityGroupCount]parity

func (g *parityGroups) addBlock(index uint64, block []byte) {
	g[index%parityGroupCount].addBlock(block)
}

// write replaces the parity of the previous checkpoint.
func (g *parityGroups) write(batch engine.Batch, checkpointNumber, blockCount uint64) {
	batch.DeleteRange(makeKey(parityPrefix, checkpointNumber-1), makeKey(parityPrefix, checkpointNumber))
	for group := range min(blockCount, parityGroupCount) {
		batch.Set(makeKey(parityPrefix, checkpointNumber, group), binary.LittleEndian.AppendUint64(g[group], blockCount))
	}
}

// readParity returns a blockCount of 0 if the group has no parity.
func readParity(space engine.Space, checkpointNumber, group uint64) (sum parity, blockCount uint64) {
	record, found := space.Get(makeKey(parityPrefix, checkpointNumber, group), nil)
	if !found {
		return nil, 0
	}
	size := len(record) - 8
	return record[:size], binary.LittleEndian.Uint64(record[size:])
}

// readDeferredBlocks visits the blocks of the last checkpoint, in descending order. The engine records any damage.
func readDeferredBlocks(space engine.Space, checkpointNumber uint64, visit func(block decoder)) {
	var visitedCount, blockCount uint64
	damage := engine.CatchDamage(func() {
		iterator := space.NewIterator(makeKey(deferredPrefix, checkpointNumber), makeKey(deferredPrefix, checkpointNumber+1))
		defer iterator.Close()
		for ok := iterator.Last(); ok; ok = iterator.Prev() {
			visit(iterator.Value())
			visitedCount++
		}
	})
	if damage == nil {
		return
	}
	if _, blockCount = readParity(space, checkpointNumber, 0); blockCount == 0 {
		if _, hasBlocks := space.Get(makeKey(deferredPrefix, checkpointNumber, 0), nil); hasBlocks {
			panic(damage) // A checkpoint of an earlier version has no parity.
		}
		return // The iterator has read a table block that spans its bounds, such as one of an earlier checkpoint.
	}
	for index := blockCount - visitedCount; index > 0; index-- {
		var block []byte
		if engine.CatchDamage(func() { block = readDeferredBlock(space, checkpointNumber, index-1) }) != nil {
			block = rebuildDeferredBlock(space, checkpointNumber, index-1)
		}
		visit(block)
	}
}

func readDeferredBlock(space engine.Space, checkpointNumber, index uint64) []byte {
	block, found := space.Get(makeKey(deferredPrefix, checkpointNumber, index), nil)
	if !found {
		panic(fmt.Sprintf("mvcc: checkpoint %d lacks its deferred block %d", checkpointNumber, index))
	}
	return block
}

func rebuildDeferredBlock(space engine.Space, checkpointNumber, index uint64) []byte {
	group := index % parityGroupCount
	sum, blockCount := readParity(space, checkpointNumber, group)
	for other := group; other < blockCount; other += parityGroupCount {
		if other != index {
			sum.addBlock(readDeferredBlock(space, checkpointNumber, other))
		}
	}
	return sum.getBlock()
}
