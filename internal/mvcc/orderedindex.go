package mvcc

import (
	"bytes"
	"slices"
)

// orderedIndex is a B+tree of the cached keys that also records what is known about the gaps
// between them. It always holds the empty key, so every other key has a predecessor.
//
// A range is empty since ts if none of its keys is live at ts or has changed above ts.
type orderedIndex struct {
	items  *arena
	root   *node
	leaves leafPool
}

// seekLeaf returns the position before the first entry of the leaf in which key belongs.
func (o *orderedIndex) seekLeaf(key []byte) (position cursor) {
	n := o.root
	for ; !n.isLeaf(); position.leafLevel++ {
		index := o.findFloor(n, key)
		position.path[position.leafLevel] = pathElement{n, index}
		n = n.prefetchChild(index)
	}
	*position.leaf() = pathElement{n, -1}
	return position
}

// seek returns the position after which key belongs, in the leaf in which it belongs. Its index is
// -1 if that leaf has no entry at or below key.
func (o *orderedIndex) seek(key []byte) cursor {
	position := o.seekLeaf(key)
	position.leaf().index = o.findFloor(position.leaf().node, key)
	return position
}

// seekItem returns the position of a cached item, without reading other items.
func (o *orderedIndex) seekItem(current *item) cursor {
	position := o.seekLeaf(current.key())
	position.leaf().index = slices.Index(position.leaf().node.slots[:], current.slot)
	return position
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
	for ; !n.isLeaf(); n = n.getChild(n.count - 1) {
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
		root := o.newNode(o.root.height + 1)
		root.setChild(0, o.root)
		root.emptySince[0], root.count = never, 1
		o.root = root
		o.splitChild(root, 0)
	}
}

func (o *orderedIndex) splitChild(parent *node, index int) {
	left, right := parent.getChild(index), o.newNode(parent.height-1)
	right.count = nodeCapacity / 2
	right.copyElements(0, left, nodeCapacity/2, nodeCapacity)
	left.truncate(nodeCapacity / 2)
	right.prefixLength, right.prefix = left.prefixLength, left.prefix
	o.updatePrefix(left)
	o.updatePrefix(right)

	parent.openElement(index + 1)
	parent.setChild(index+1, right)
	parent.interior().lowerBounds.set(index+1, o.getKey(right, 0))
	parent.emptySince[index+1] = never
	o.setHead(parent, index+1)
}

// remove deletes the entry at position. The caller has merged its gap into the preceding one.
func (o *orderedIndex) remove(position *cursor) {
	position.leaf().node.closeElement(position.leaf().index)
	var unusedLeaf *node
	for level := position.leafLevel; level > 0 && position.path[level].node.count < nodeCapacity/4; level-- {
		parent := position.path[level-1]
		unused := o.mergeChildren(parent.node, parent.index-1)
		if unused == nil {
			unused = o.mergeChildren(parent.node, parent.index)
		}
		if level == position.leafLevel {
			unusedLeaf = unused
		}
	}
	if unusedLeaf != nil {
		o.freeLeaf(unusedLeaf)
	}
	for !o.root.isLeaf() && o.root.count == 1 {
		o.root = o.root.getChild(0)
	}
}

// mergeChildren merges the child after index into the one at index, if both exist and fit. It
// returns the node that it has removed, or nil.
func (o *orderedIndex) mergeChildren(parent *node, index int) *node {
	if index < 0 || index+1 >= parent.count {
		return nil
	}
	left, right := parent.getChild(index), parent.getChild(index+1)
	if left.count > 0 && right.count > 0 && left.count+right.count > nodeCapacity*7/8 {
		return nil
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
	return right
}
