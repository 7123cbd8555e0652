package client

// GetClient returns the client that runs t.
func (t *Txn) GetClient() *Client { return t.client }

// LockOperation makes Commit, Prepare and the next LockOperation wait until unlock is called, so that a
// sequence of calls commits whole.
func (t *Txn) LockOperation() (unlock func()) {
	t.operationMutex.Lock()
	return t.operationMutex.Unlock
}
