package shard

import "github.com/primakv/primakv/internal/lockbudget"

// DefaultMemoryLimit is the argument of NewBudgets for a node of 4 GiB.
const DefaultMemoryLimit = 256 << 20

// Budgets limits what the shards of a node hold besides their versions. It is safe for concurrent use.
type Budgets struct {
	locks *lockbudget.Budget
}

// NewBudgets returns budgets of which each has limit bytes.
func NewBudgets(limit int64) *Budgets {
	return &Budgets{locks: lockbudget.New(limit)}
}
