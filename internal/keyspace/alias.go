package keyspace

import "unsafe"

// AliasKey returns an immutable key as a string without copying it.
func AliasKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }
