package router

import (
	"errors"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// replacedAfter is the time in which searches and map requests reach any node of the cluster that still responds.
const replacedAfter = 3 * time.Second

// foreignAddresses holds the addresses at which a node has refused the latest connection permanently: it is of another cluster
// or of a later version, or the client's certificate has expired. Every response empties it, because the router's own cluster then still exists.
type foreignAddresses struct {
	addresses []string
	since     time.Duration // When the first was added.
	cause     error         // Of the latest refusal.
}

func (f *foreignAddresses) recordDisconnect(address string, cause error, now time.Duration) {
	if len(f.addresses) == 0 {
		f.since = now
	}
	f.addresses = slices.DeleteFunc(f.addresses, func(other string) bool { return other == address })
	if isRefusedAsOutdated(cause) || errors.Is(cause, rpc.ErrClusterMismatch) || errors.Is(cause, rpc.ErrCertificateExpired) {
		f.addresses, f.cause = append(f.addresses, address), cause
	}
}

// isRefusedAsOutdated reports whether cause is the refusal of a cluster whose version this binary lacks, which is permanent.
func isRefusedAsOutdated(cause error) bool {
	mismatch, ok := errors.AsType[*clusterversion.MismatchError](cause)
	return ok && mismatch.IsLocalOutdated() && mismatch.PeerClusterID != ""
}

func (r *Router) failMapWaiters(address string, cause error) {
	for _, waiter := range r.maps.waiters {
		r.loop.Defer(func() { waiter.done(nil, rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "node %s: %v", address, cause)) })
	}
	r.maps.waiters = nil
}

func (f *foreignAddresses) includesMajority(addresses []string) bool {
	count := 0
	for _, address := range addresses {
		if slices.Contains(f.addresses, address) {
			count++
		}
	}
	return 2*count > len(addresses)
}

// CheckReplacement returns UNAVAILABLE if no node responds, and most of the nodes' or
// the seeds' addresses are foreignAddresses. A single reused address does not make an outage of several nodes a replacement.
func (r *Router) CheckReplacement() *wire.Error {
	foreign := &r.foreign
	if r.loop.Now()-foreign.since < replacedAfter || !foreign.includesMajority(r.maps.nodeAddresses) && !foreign.includesMajority(r.seeds) {
		return nil
	}
	return rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "node %s: %v", foreign.addresses[len(foreign.addresses)-1], foreign.cause)
}
