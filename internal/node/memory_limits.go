package node

// GetEffectiveMemoryLimits returns the bytes that versions and locks may use now. A full heap, the
// free disk space and smaller peers lower them.
func (n *Node) GetEffectiveMemoryLimits() (versionLimit, lockLimit int64) {
	return n.budget.GetLimit(), n.shardBudgets.GetLockLimit()
}
