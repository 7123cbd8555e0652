package mvcc

import "slices"

// The leaves of an orderedIndex share large allocations, because the duration of a garbage collection
// grows with the number of objects. See journal/loop-stalls.md.

const (
	maxSlabLength = 256
	// slabGrowthDivisor limits a new slab to this fraction of the leaves, so that a small index stays small.
	slabGrowthDivisor = 16
)

// leafPool is a stack of leaves, which do not move when it grows.
type leafPool struct {
	slabs     [][]node // Invariant: none is empty, and all but the last are full.
	spare     []node   // An empty slab or nil. It keeps a split and a merge in turn from allocating.
	leafCount int
}

func (p *leafPool) getLastSlab() *[]node { return &p.slabs[len(p.slabs)-1] }

func (p *leafPool) allocate() *node {
	if len(p.slabs) == 0 || len(*p.getLastSlab()) == cap(*p.getLastSlab()) {
		if p.spare == nil {
			p.spare = slices.Grow(p.spare, min(1+p.leafCount/slabGrowthDivisor, maxSlabLength))
		}
		p.slabs, p.spare = append(p.slabs, p.spare), nil
	}
	p.leafCount++
	slab := p.getLastSlab()
	*slab = append(*slab, node{})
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
	if last := o.leaves.pop(); last != unused {
		*unused = *last
		*o.findReference(&o.root, last) = unused
	}
}

// findReference returns the pointer to leaf in the subtree of *reference, or nil. An empty leaf has no
// key to search for, but is rare: it remains only if it has no sibling to merge with.
func (o *orderedIndex) findReference(reference **node, leaf *node) **node {
	n := *reference
	switch {
	case n == leaf:
		return reference
	case n.height == 1:
		if index := slices.Index(n.interior().children[:], leaf); index >= 0 {
			return &n.interior().children[index]
		}
	case leaf.count > 0:
		return o.findReference(&n.interior().children[o.findFloor(n, o.getKey(leaf, 0))], leaf)
	default:
		for index := range n.count {
			if found := o.findReference(&n.interior().children[index], leaf); found != nil {
				return found
			}
		}
	}
	return nil
}
