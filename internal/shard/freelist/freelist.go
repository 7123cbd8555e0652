// Package freelist reuses objects within one goroutine.
package freelist

// Take removes and returns the last element of freeList, which is the most likely to be in the
// processor's cache, or else returns a new element.
func Take[T any](freeList *[]*T) *T {
	last := len(*freeList) - 1
	if last < 0 {
		return new(T)
	}
	element := (*freeList)[last]
	(*freeList)[last], *freeList = nil, (*freeList)[:last]
	return element
}
