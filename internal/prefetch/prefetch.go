// Package prefetch starts to load memory into the processor's cache, and does not wait for it.
//
// A prefetch changes no result and never faults, so its range may exceed the allocation. It does
// nothing on processors other than amd64.
package prefetch

import "unsafe"

// maxBytes is where the hardware's sequential prefetcher takes over.
const maxBytes = 512

// Object loads all of *object, which may be nil.
func Object[T any](object *T) {
	if object != nil {
		Range(unsafe.Pointer(object), int(unsafe.Sizeof(*object)))
	}
}

// Bytes loads the start of data.
func Bytes(data []byte) {
	if len(data) > 0 {
		Range(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), maxBytes))
	}
}
