package shard

// takeSpare removes and returns the last of spares, which is the most likely to be in the
// processor's cache, or else returns a new element.
func takeSpare[T any](spares *[]*T) *T {
	last := len(*spares) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*spares)[last]
	(*spares)[last], *spares = nil, (*spares)[:last]
	return spare
}
