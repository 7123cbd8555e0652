package transport

import (
	"errors"
	"slices"
)

var errRedial = errors.New("the connection was closed to reach another node behind its address")

// Redial closes the connection that the pool has dialed to address, if there is one. The next starts with another IP address of
// its name, and a load balancer may pass it to another node.
func (p *Pool) Redial(address string) {
	if c := (*p.connections.Load())[address]; c != nil && c.ctx.Err() == nil {
		p.mutex.Lock()
		p.redialCounts[address]++
		p.mutex.Unlock()
		c.abort(errRedial)
	}
}

// rotateTargets returns the targets of address in the order in which they are dialed.
func (p *Pool) rotateTargets(address string, targets []string) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.redialCounts[address] % max(len(targets), 1)
	return slices.Concat(targets[index:], targets[:index])
}
