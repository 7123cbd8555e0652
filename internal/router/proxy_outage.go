package router

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A proxy reports the groups that it cannot reach. The fault may be in its own links, so a client
// sends the requests for such a shard directly. See journal/bug-delegate-cannot-reach-a-shard.md.

// outageReportLifetime is how long wire.Response.UnreachableGroups holds without a later response.
const outageReportLifetime = time.Second

// BypassesProxy reports whether the requests for group are direct because the proxy cannot reach it.
// The metadata group is exempt: each of its outages would make all clients connect to its nodes.
func (r *Router) BypassesProxy(group keyspace.GroupID) bool {
	return group != keyspace.MetadataGroup && r.isUnreachableForProxy(group)
}

// mustBypassProxy leaves a commit with the proxy, and so the Abort that ends it there. Only the proxy
// can report its abort while the shard of its primary is unavailable. The rerun is direct.
func (r *Router) mustBypassProxy(request *wire.Request) bool {
	if !r.BypassesProxy(request.Group) || request.GetProxyCommit() != nil {
		return false
	}
	if abort := request.GetAbort(); abort != nil {
		for call := range r.calls.all {
			if call.request.GetProxyCommit().GetStartTs() == abort.StartTs {
				return false
			}
		}
	}
	return true
}

func (r *Router) isUnreachableForProxy(group keyspace.GroupID) bool {
	return slices.Contains(r.proxy.unreachableGroups, group) && r.loop.Now()-r.proxy.respondedAt < outageReportLifetime
}

// isUnreachableByReport trusts the proxy only until a leader of the group has answered directly.
func (r *Router) isUnreachableByReport(route *route) bool {
	return r.isUnreachableForProxy(route.group) && route.respondedAt <= route.proxyOutageStart
}

// recordProxyOutages takes the wire.Response.UnreachableGroups of the current proxy.
func (r *Router) recordProxyOutages(groups []keyspace.GroupID) {
	link, hasNewOutage := &r.proxy, false
	for _, group := range groups {
		hasNewOutage = hasNewOutage || !r.isUnreachableForProxy(group)
		if int(group) < len(r.routes) && !slices.Contains(link.unreachableGroups, group) {
			r.routes[group].proxyOutageStart = r.loop.Now()
		}
	}
	link.unreachableGroups, link.respondedAt = groups, r.loop.Now()
	if hasNewOutage {
		r.loop.Defer(r.bypassProxyForPendingCalls)
	}
}

func (r *Router) bypassProxyForPendingCalls() {
	for call := range r.calls.all {
		switch {
		case !r.mustBypassProxy(call.request):
		case r.isProxied(call):
			r.bypassProxy(call)
		case call.isPoll && call.request.ProxyShard != 0:
			r.Cancel(call.request)
		}
	}
}
