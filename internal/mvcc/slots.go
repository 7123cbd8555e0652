package mvcc

import "slices"

// minCompactedSlotCount is the size below which a slot table is not worth compacting.
const minCompactedSlotCount = 1024

// compactSlots renumbers the slots once three quarters are free, so that the table follows the number of cached keys. Its
// cost is less than that of the removals since the last call. It waits for a running checkpoint, which reads the items.
func (c *cache) compactSlots() {
	itemCount := c.getItemCount()
	if len(c.addresses) < max(4*itemCount, minCompactedSlotCount) || c.hasFrozenSegments {
		return
	}
	// As many slots below itemCount are free as are in use above it.
	targets := slices.DeleteFunc(c.freeSlots, func(slot slotID) bool { return int(slot) >= itemCount })
	for position, hasEntry := c.ordered.seekFloor(nil), true; hasEntry; hasEntry = position.advance(forward) {
		if slot := position.getSlot(); int(slot) >= itemCount {
			target := targets[0]
			targets = targets[1:]
			c.getSlotItem(slot).slot, c.addresses[target] = target, c.addresses[slot]
			position.leaf().node.slots[position.leaf().index] = target
		}
	}
	c.addresses, c.freeSlots = slices.Clone(c.addresses[:itemCount]), nil
}
