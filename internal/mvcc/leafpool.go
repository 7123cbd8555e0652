package mvcc

import "slices"

// The leaves of an orderedIndex share large allocations, because the duration of a garbage collection
// grows with the number of objects and pointers. See journal/loop-stalls.md.

const (
	maxSlabLength = 256
	// slabGrowthDivisor limits a new slab to this fraction of the leaves, so that a small index stays small.
	slabGrowthDivisor = 16
)

type leafID struct{ slab, index uint32 }

// leafPool is a stack of leaves, which do not move when it grows.
type leafPool struct {
	slabs     [][]node // Invariant: none is empty, and all but the last are full.
	spare     []node   // An empty slab or nil. It keeps a split and a merge in turn from allocating.
	leafCount int
}

func (p *leafPool) getLastSlab() *[]node { return &p.slabs[len(p.slabs)-1] }

func (p *leafPool) getLeaf(id leafID) *node { return &p.slabs[id.slab][id.index] }

func (p *leafPool) allocate() *node {
	if len(p.slabs) == 0 || len(*p.getLastSlab()) == cap(*p.getLastSlab()) {
		if p.spare == nil {
			p.spare = slices.Grow(p.spare, min(1+p.leafCount/slabGrowthDivisor, maxSlabLength))
		}
		p.slabs, p.spare = append(p.slabs, p.spare), nil
	}
	p.leafCount++
	slab := p.getLastSlab()
	*slab = append(*slab, node{id: leafID{slab: uint32(len(p.slabs) - 1), index: uint32(len(*slab))}})
	return &(*slab)[len(*slab)-1]
}

// pop removes the last leaf, which stays readable until the next allocation.
func (p *leafPool) pop() *node {
	p.leafCount--
	slab := p.getLastSlab()
	last := &(*slab)[len(*slab)-1]
	if *slab = (*slab)[:len(*slab)-1]; len(*slab) == 0 {
		p.spare, *slab = *slab, nil
		p.slabs = p.slabs[:len(p.slabs)-1]
	}
	return last
}

// freeLeaf moves the pool's last leaf to unused, which is no longer in the tree.
func (o *orderedIndex) freeLeaf(unused *node) {
	if last, id := o.leaves.pop(), unused.id; last != unused {
		*unused = *last
		unused.id = id
		*o.findReference(o.root, last) = id
	}
}

// findReference returns where a descendant of n, or n, holds the ID of leaf, or nil. An empty leaf has no
// key to search for, but is rare: it remains only if it has no sibling to merge with.
func (o *orderedIndex) findReference(n, leaf *node) *leafID {
	switch {
	case n.height == 1:
		if index := slices.Index(n.interior().leaves[:n.count], leaf.id); index >= 0 {
			return &n.interior().leaves[index]
		}
	case leaf.count > 0:
		return o.findReference(n.getChild(o.findFloor(n, o.getKey(leaf, 0))), leaf)
	default:
		for index := range n.count {
			if found := o.findReference(n.getChild(index), leaf); found != nil {
				return found
			}
		}
	}
	return nil
}
