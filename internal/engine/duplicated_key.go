package engine

// DuplicatedKey stores a value without which a replica cannot open under two keys. Their first bytes must differ, so that
// no table holds both.
type DuplicatedKey struct{ Primary, Copy []byte }

// Set adds both entries to batch.
func (k DuplicatedKey) Set(batch Batch, value []byte) {
	batch.Set(k.Primary, value)
	batch.Set(k.Copy, value)
}

// Get reads Copy if Primary is damaged, which the engine records.
func (k DuplicatedKey) Get(space Space) (value []byte, found bool) {
	if damage := CatchDamage(func() { value, found = space.Get(k.Primary, nil) }); damage != nil {
		if value, found = space.Get(k.Copy, nil); !found {
			panic(damage) // An earlier version has written only Primary.
		}
	}
	return value, found
}
