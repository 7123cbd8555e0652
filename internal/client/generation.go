package client

// PinGeneration returns the only generation in which t can commit, so that t may rely on what its caller has read
// in that one. It sends no request: if the cluster has been recovered since the client's last transaction, Run reruns t.
func (t *Txn) PinGeneration() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.txn.PinGeneration(t.client.latestGeneration.Load())
}

// recordGeneration requires t.mutex.
func (t *Txn) recordGeneration() {
	if generation, hasStartTS := t.txn.GetGeneration(); hasStartTS && generation != t.client.latestGeneration.Load() {
		t.client.latestGeneration.Store(generation)
	}
}
