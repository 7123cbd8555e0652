package mvcc

// packedKeys is an array of keys in one allocation, so the garbage collector follows one pointer for all.
type packedKeys struct {
	data  []byte // Append-only. It also holds replaced keys.
	spans [nodeCapacity]keySpan
}

type keySpan struct{ start, end uint32 }

func (p *packedKeys) get(index int) []byte { return p.data[p.spans[index].start:p.spans[index].end] }

// set copies key.
func (p *packedKeys) set(index int, key []byte) {
	if len(key) > cap(p.data)-len(p.data) {
		p.reallocate(len(key))
	}
	p.spans[index] = keySpan{uint32(len(p.data)), uint32(len(p.data) + len(key))}
	p.data = append(p.data, key...)
}

// reallocate drops the replaced keys, and leaves at least freeBytes of capacity.
func (p *packedKeys) reallocate(freeBytes int) {
	previous, size := *p, freeBytes
	for _, span := range p.spans {
		size += int(span.end - span.start)
	}
	p.data = make([]byte, 0, 2*size)
	for index := range p.spans {
		p.set(index, previous.get(index))
	}
}

// copyKeys copies the keys [start, end) of source to index.
func (p *packedKeys) copyKeys(index int, source *packedKeys, start, end int) {
	if source == p {
		copy(p.spans[index:], p.spans[start:end])
		return
	}
	for offset := range end - start {
		p.set(index+offset, source.get(start+offset))
	}
}
