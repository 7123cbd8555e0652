package mvcc

// maxTreeHeight suffices for 2^32 entries, because a node splits into halves of nodeCapacity/2.
const maxTreeHeight = 8

type direction int

const (
	forward  direction = 1
	backward direction = -1
)

// cursor is a position in an orderedIndex. An insertion or a removal invalidates it.
type cursor struct {
	path      [maxTreeHeight]pathElement // From the root.
	leafLevel int
}

type pathElement struct {
	node  *node
	index int
}

func (c *cursor) leaf() *pathElement { return &c.path[c.leafLevel] }

func (c *cursor) getSlot() slotID { return c.leaf().node.slots[c.leaf().index] }

// getGapSince returns the timestamp of the gap after the position, whose index may be -1.
func (c *cursor) getGapSince() Timestamp {
	if leaf := c.leaf(); leaf.index >= 0 {
		return leaf.node.gapSince[leaf.index]
	}
	previous := *c
	previous.advance(backward)
	return previous.getGapSince()
}

// isGapEmptyAt reports whether the gap after the position is known to hold no key at and above ts.
func (c *cursor) isGapEmptyAt(ts Timestamp) bool { return c.getGapSince() <= min(ts, maxReadTS) }

func (c *cursor) setGapSince(ts Timestamp) {
	c.leaf().node.gapSince[c.leaf().index] = ts
	c.raiseEmptySince(ts)
}

// markEmpty records that the entry, without its gap, is empty since ts.
func (c *cursor) markEmpty(ts Timestamp) {
	c.leaf().node.emptySince[c.leaf().index] = max(ts, c.getGapSince())
}

// raiseEmptySince makes sure that no scan below ts skips the entry.
func (c *cursor) raiseEmptySince(ts Timestamp) {
	for _, element := range c.path[:c.leafLevel+1] {
		element.node.emptySince[element.index] = max(element.node.emptySince[element.index], ts)
	}
}

// advance moves to the adjacent entry. If there is none, it returns false and c becomes invalid.
func (c *cursor) advance(step direction) bool { return c.advanceSkipping(step, 0) }

// advanceSkipping is advance, but skips the elements whose emptySince is below threshold. It
// recomputes emptySince for each node that it leaves, so the next call skips whole subtrees.
func (c *cursor) advanceSkipping(step direction, threshold Timestamp) bool {
	for level := c.leafLevel; ; {
		n, index := c.path[level].node, c.path[level].index+int(step)
		for uint(index) < uint(n.count) && n.emptySince[index] < threshold {
			index += int(step)
		}
		if uint(index) >= uint(n.count) {
			if level--; level < 0 {
				return false
			}
			if threshold > 0 {
				c.path[level].node.emptySince[c.path[level].index] = n.computeEmptySince()
			}
			continue
		}
		c.path[level].index = index
		if level == c.leafLevel {
			return true
		}
		level++
		child := n.getChild(index)
		if c.path[level] = (pathElement{child, -1}); step == backward {
			c.path[level].index = child.count
		}
	}
}

func (n *node) computeEmptySince() (result Timestamp) {
	for _, ts := range n.emptySince[:n.count] {
		if result = max(result, ts); result == never {
			break
		}
	}
	return result
}
