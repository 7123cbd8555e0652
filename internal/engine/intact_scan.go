package engine

import (
	"bytes"
	"errors"
)

// ScanIntact visits the entries of [start, end) in ascending order, until visit declines one by returning false,
// or damage interrupts a read, one by visit included. end must not be empty. All entries of [start, next) have been visited.
func ScanIntact(space Space, start, end []byte, visit func(key, value []byte) bool) (next []byte) {
	next = bytes.Clone(start)
	for {
		damage, isDamaged := errors.AsType[*DamageError](CatchDamage(func() {
			iterator := space.NewIterator(bytes.Clone(next), end)
			defer iterator.Close()
			for ok := iterator.First(); ok; ok = iterator.Next() {
				if next = append(next[:0], iterator.Key()...); !visit(iterator.Key(), iterator.Value()) {
					return
				}
				next = append(next, 0)
			}
			next = append(next[:0], end...)
		}))
		if !isDamaged || bytes.Compare(damage.start, next) <= 0 || bytes.Compare(damage.start, end) >= 0 {
			return next
		}
		end = damage.start // An iterator reads ahead in each level, but opens no table beyond its bounds.
	}
}
