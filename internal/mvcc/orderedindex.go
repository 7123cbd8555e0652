package mvcc

import (
	"bytes"
	"encoding/binary"
)

const (
	nodeCapacity    = 64
	maxPrefixLength = 64
)

// orderedIndex is a B+tree of the cached keys that also records what is known about the gaps
// between them. It always holds the empty key, so every other key has a predecessor.
//
// A range is empty since ts if none of its keys is live at ts or has changed above ts.
type orderedIndex struct {
	items *arena
	root  *node
}

// node is a leaf, whose elements are entries, or an interior node, whose elements are children.
// Invariant: count is below nodeCapacity between operations. A leaf may be empty.
type node struct {
	interior *interiorElements // Nil in a leaf.
	count    int

	// The keys of all elements start with the prefix, and heads holds their next 8 bytes, so a
	// search rarely reads a key.
	prefixLength int
	prefix       [maxPrefixLength]byte
	heads        [nodeCapacity]uint64

	// emptySince is a timestamp since which the element is empty, or never. An entry includes the
	// gap that follows it. Scans lower these values and writes raise them.
	emptySince [nodeCapacity]Timestamp

	slots [nodeCapacity]slotID
	// gapSince is a timestamp since which the uncached keys between the entry and the next one are
	// empty, or never.
	gapSince [nodeCapacity]Timestamp
}

type interiorElements struct {
	children    [nodeCapacity]*node
	lowerBounds [nodeCapacity][]byte // Inclusive.
}

func (o *orderedIndex) getKey(n *node, index int) []byte {
	if n.interior != nil {
		return n.interior.lowerBounds[index]
	}
	return o.items.getSlotItem(n.slots[index]).key()
}

func makeHead(suffix []byte) uint64 {
	if len(suffix) >= 8 {
		return binary.BigEndian.Uint64(suffix)
	}
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:])
}

// findFloor returns the index of the last element of n at or below key, or -1.
func (o *orderedIndex) findFloor(n *node, key []byte) int {
	switch bytes.Compare(key[:min(len(key), n.prefixLength)], n.prefix[:n.prefixLength]) {
	case -1:
		return -1
	case 1:
		return n.count - 1
	}
	head := makeHead(key[n.prefixLength:])
	low, high := 0, n.count
	for low < high {
		middle := int(uint(low+high) / 2)
		if n.heads[middle] < head || n.heads[middle] == head && bytes.Compare(o.getKey(n, middle), key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// seek returns the position after which key belongs, in the leaf in which it belongs. Its index is
// -1 if that leaf has no entry at or below key.
func (o *orderedIndex) seek(key []byte) (position cursor) {
	for n := o.root; ; position.leafLevel++ {
		index := o.findFloor(n, key)
		position.path[position.leafLevel] = pathElement{n, index}
		if n.interior == nil {
			return position
		}
		n = n.interior.children[index]
	}
}

// seekFloor returns the position of the last entry at or below key.
func (o *orderedIndex) seekFloor(key []byte) cursor {
	position := o.seek(key)
	if position.leaf().index < 0 {
		position.advance(backward)
	}
	return position
}

func (o *orderedIndex) seekLast() (position cursor) {
	n := o.root
	for ; n.interior != nil; n = n.interior.children[n.count-1] {
		position.path[position.leafLevel] = pathElement{n, n.count - 1}
		position.leafLevel++
	}
	*position.leaf() = pathElement{n, n.count}
	position.advance(backward)
	return position
}

// insert adds the key of slot at position, which seek returned for it.
func (o *orderedIndex) insert(position *cursor, slot slotID, gapSince Timestamp) {
	leaf, index := position.leaf().node, position.leaf().index+1
	leaf.openElement(index)
	leaf.slots[index], leaf.gapSince[index] = slot, gapSince
	o.setHead(leaf, index)
	position.leaf().index = index
	position.raiseEmptySince(never)

	for level := position.leafLevel; level >= 0 && position.path[level].node.count == nodeCapacity; level-- {
		if level > 0 {
			o.splitChild(position.path[level-1].node, position.path[level-1].index)
			continue
		}
		root := &node{interior: &interiorElements{}, count: 1}
		root.interior.children[0], root.emptySince[0] = o.root, never
		o.root = root
		o.splitChild(root, 0)
	}
}

func (o *orderedIndex) splitChild(parent *node, index int) {
	left, right := parent.interior.children[index], &node{count: nodeCapacity / 2}
	if left.interior != nil {
		right.interior = &interiorElements{}
	}
	right.copyElements(0, left, nodeCapacity/2, nodeCapacity)
	left.truncate(nodeCapacity / 2)
	right.prefixLength, right.prefix = left.prefixLength, left.prefix
	o.updatePrefix(left)
	o.updatePrefix(right)

	parent.openElement(index + 1)
	parent.interior.children[index+1] = right
	parent.interior.lowerBounds[index+1] = bytes.Clone(o.getKey(right, 0))
	parent.emptySince[index+1] = never
	o.setHead(parent, index+1)
}

// remove deletes the entry at position. The caller has merged its gap into the preceding one.
func (o *orderedIndex) remove(position *cursor) {
	position.leaf().node.closeElement(position.leaf().index)
	for level := position.leafLevel; level > 0 && position.path[level].node.count < nodeCapacity/4; level-- {
		parent := position.path[level-1]
		if !o.mergeChildren(parent.node, parent.index-1) {
			o.mergeChildren(parent.node, parent.index)
		}
	}
	for o.root.interior != nil && o.root.count == 1 {
		o.root = o.root.interior.children[0]
	}
}

// mergeChildren merges the child after index into the one at index, if both exist and fit.
func (o *orderedIndex) mergeChildren(parent *node, index int) bool {
	if index < 0 || index+1 >= parent.count {
		return false
	}
	left, right := parent.interior.children[index], parent.interior.children[index+1]
	if left.count > 0 && right.count > 0 && left.count+right.count > nodeCapacity*7/8 {
		return false
	}
	if right.count > 0 {
		left.copyElements(left.count, right, 0, right.count)
		left.count += right.count
		if !o.updatePrefix(left) && !bytes.Equal(left.prefix[:left.prefixLength], right.prefix[:right.prefixLength]) {
			o.rebuildHeads(left)
		}
	}
	parent.emptySince[index] = max(parent.emptySince[index], parent.emptySince[index+1])
	parent.closeElement(index + 1)
	return true
}

// setHead computes the head of a new element.
func (o *orderedIndex) setHead(n *node, index int) {
	if key := o.getKey(n, index); bytes.HasPrefix(key, n.prefix[:n.prefixLength]) {
		n.heads[index] = makeHead(key[n.prefixLength:])
	} else {
		o.updatePrefix(n)
	}
}

// updatePrefix computes the prefix of n. If it changed, it rebuilds the heads and returns true.
func (o *orderedIndex) updatePrefix(n *node) bool {
	first, last := o.getKey(n, 0), o.getKey(n, n.count-1)
	length := 0
	for length < min(len(first), len(last), maxPrefixLength) && first[length] == last[length] {
		length++
	}
	if bytes.Equal(first[:length], n.prefix[:n.prefixLength]) {
		return false
	}
	n.prefixLength = copy(n.prefix[:], first[:length])
	o.rebuildHeads(n)
	return true
}

func (o *orderedIndex) rebuildHeads(n *node) {
	for index := range n.count {
		n.heads[index] = makeHead(o.getKey(n, index)[n.prefixLength:])
	}
}

// copyElements copies the elements [start, end) of source to index.
func (n *node) copyElements(index int, source *node, start, end int) {
	copy(n.heads[index:], source.heads[start:end])
	copy(n.emptySince[index:], source.emptySince[start:end])
	if n.interior != nil {
		copy(n.interior.children[index:], source.interior.children[start:end])
		copy(n.interior.lowerBounds[index:], source.interior.lowerBounds[start:end])
	} else {
		copy(n.slots[index:], source.slots[start:end])
		copy(n.gapSince[index:], source.gapSince[start:end])
	}
}

func (n *node) openElement(index int) {
	n.copyElements(index+1, n, index, n.count)
	n.count++
}

func (n *node) closeElement(index int) {
	n.copyElements(index, n, index+1, n.count)
	n.truncate(n.count - 1)
}

func (n *node) truncate(count int) {
	if n.interior != nil {
		clear(n.interior.children[count:n.count])
		clear(n.interior.lowerBounds[count:n.count])
	}
	n.count = count
}
