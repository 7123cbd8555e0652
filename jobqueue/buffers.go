package jobqueue

import "sync"

// These capacities suffice for most keys and job records. A longer one is allocated separately.
const (
	keyBufferSize   = 256
	valueBufferSize = 4 << 10
)

// argumentBuffers are empty slices to which an operation appends the arguments of one call of a Txn, which
// copies them. Arguments of an interface's method cannot be on the stack.
type argumentBuffers struct{ key, value, expected []byte }

var freeBuffers = sync.Pool{New: func() any {
	return &argumentBuffers{make([]byte, 0, keyBufferSize), make([]byte, 0, valueBufferSize), make([]byte, 0, valueBufferSize)}
}}

func acquireBuffers() *argumentBuffers { return freeBuffers.Get().(*argumentBuffers) }

func (b *argumentBuffers) release() { freeBuffers.Put(b) }
