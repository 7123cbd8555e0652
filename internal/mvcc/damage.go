package mvcc

import "github.com/primakv/primakv/internal/engine"

// skipIfDamaged runs a read on which no result depends, so that a damaged table does not stop a store
// that no peer can repair. The engine records the damage.
func skipIfDamaged(read func()) { _ = engine.CatchDamage(read) }
