package client

import "context"

// probeKey is the context key of the **Txn that FindTxn waits for.
type probeKey struct{}

// FindTxn returns the Txn to which batchGet forwards, through any wrappers, or nil. It reads nothing.
func FindTxn(ctx context.Context, batchGet func(context.Context, [][]byte) ([][]byte, error)) (found *Txn) {
	_, _ = batchGet(context.WithValue(ctx, probeKey{}, &found), nil) // The next real call reports any failure.
	return found
}

func (t *Txn) answerProbe(ctx context.Context) (isProbe bool) {
	found, isProbe := ctx.Value(probeKey{}).(**Txn)
	if isProbe {
		*found = t
	}
	return isProbe
}

// GetClient returns the client that runs t.
func (t *Txn) GetClient() *Client { return t.client }

// LockOperation makes Commit, Prepare and the next LockOperation wait until unlock is called, so that a
// sequence of calls commits whole.
func (t *Txn) LockOperation() (unlock func()) {
	t.operationMutex.Lock()
	return t.operationMutex.Unlock
}
