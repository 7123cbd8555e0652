package generation

// withdrawalTimeout bounds the wait of an interrupted run. A node resumes on receipt of the withdrawal, and only its answer needs the disk.
const withdrawalTimeout = 2 * attemptTimeout

// Interrupt is Cancel, except that a run that allows no takeover first releases the survivors, for up to withdrawalTimeout,
// if it is between its freeze and its start. A takeover needs the promises: if a survivor missed the withdrawal, it could not tell
// a node that has withdrawn and restarted from one that has lost its disk.
//
// That is safe because r.plan is set before the first start request, and a cancelled run sends none. The withdrawal is a Run
// of its own, so that a late answer to the freeze continues nothing.
func (r *Run) Interrupt(cause error) {
	if r.done == nil || r.promise == nil || r.plan != nil || r.allowsTakeover() {
		r.Cancel(cause)
		return
	}
	withdrawal := &Run{config: r.config, done: r.done, result: r.result, newestMap: r.newestMap, inspections: r.inspections, survivors: r.survivors, promise: r.promise}
	r.promise = nil // The result of the withdrawal decides whether the recovery is unfinished.
	r.done = func(_ Result, err error) {
		withdrawal.withdraw(err)
		r.config.Loop.After(withdrawalTimeout, func() { withdrawal.finish(err) })
	}
	r.Cancel(cause)
}
