package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// leaderlessRetryCount is the number of poll intervals for which a group without a leader is taken to be
// in a transfer of its leadership.
const leaderlessRetryCount = 4

// GetStatus returns the metadata leader's view of the cluster, which is about a second old. If that
// view is missing or incomplete, or shows a group without a leader, it asks every node instead.
func (c *Client) GetStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	return c.fetchStatus(ctx, maySuggestFalseOutage, false)
}

// GetConfirmedStatus is GetStatus, except that it also asks every node if the cluster seems ready or
// all nodes seem live. The metadata leader goes on using the last report of a node for seconds after
// its failure, and a replica may have caught up since its last report.
func (c *Client) GetConfirmedStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	return c.fetchStatus(ctx, func(status *wire.ClusterStatus) bool {
		return status.Ready || areAllNodesLive(status) || maySuggestFalseOutage(status)
	}, false)
}

// GetDetailedStatus always asks every node, which finds one that runs but cannot reach the metadata leader. It asks
// through another node if one reports to that leader, but does not answer this client. Each unresponsive node delays it.
func (c *Client) GetDetailedStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	return c.fetchStatus(ctx, func(*wire.ClusterStatus) bool { return true }, true)
}

func areAllNodesLive(status *wire.ClusterStatus) bool {
	return !slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return !node.Live })
}

func maySuggestFalseOutage(status *wire.ClusterStatus) bool {
	return status.AwaitsReports || hasLeaderlessGroup(status)
}

func hasLeaderlessGroup(status *wire.ClusterStatus) bool {
	return slices.ContainsFunc(clusterstatus.ListGroups(status), func(group *wire.GroupStatus) bool { return group.LeaderNodeId == 0 })
}

// fetchStatus returns the metadata leader's view, or asks every node if there is none or it needsConfirmation.
func (c *Client) fetchStatus(ctx context.Context, needsConfirmation func(*wire.ClusterStatus) bool, usesRelay bool) (*wire.ClusterStatus, error) {
	waitForEndpoints, err := c.fetchEndpointMaps(ctx)
	if err != nil {
		return nil, err
	}
	request := &wire.AdminRequest{Body: &wire.AdminRequest_GetClusterStatus{GetClusterStatus: new(wire.GetClusterStatusRequest)}}
	response, err := c.callLeader(ctx, request, c.getQueryTimeout())
	status := response.GetClusterStatus()
	if errors.Is(err, ErrUnavailable) {
		waitForEndpoints()
		return c.assembleStatus(ctx, nil)
	} else if err != nil || !needsConfirmation(status) {
		return status, err
	}
	// The first endpoint may lag, or have been removed.
	if c.getNewestMap().Version < status.MapVersion && c.updateMap(ctx, cmp.Or(status.Metadata.LeaderAddress, c.endpoints[0])) != nil {
		waitForEndpoints()
	}
	var leaderView *wire.ClusterStatus
	if usesRelay {
		leaderView = status
	}
	current, err := c.assembleStatus(ctx, leaderView)
	for retry := 0; retry < leaderlessRetryCount && err == nil && mayBeTransferringLeadership(current); retry++ {
		time.Sleep(pollInterval)
		current, err = c.assembleStatus(ctx, leaderView)
	}
	if err != nil {
		return nil, err
	}
	current.Watermarks, current.Ready = status.Watermarks, current.Ready && current.MapVersion >= status.MapVersion
	// A node that has just registered gets its replicas once it reports.
	current.Ready = current.Ready && (!status.AwaitsReports || areAllNodesLive(current))
	clusterstatus.SetRestoreState(current, status.IsRestoreIncomplete)
	clusterstatus.SetLosses(current, status.Losses)
	return current, nil
}

// mayBeTransferringLeadership reports whether a group lacks a leader although every node is live.
func mayBeTransferringLeadership(status *wire.ClusterStatus) bool {
	return hasLeaderlessGroup(status) && areAllNodesLive(status)
}

// assembleStatus asks every node of the newest map for its report. If a report shows a newer map, it continues with
// that map and the nodes that it adds. leaderView is that of fetchReports.
func (c *Client) assembleStatus(ctx context.Context, leaderView *wire.ClusterStatus) (*wire.ClusterStatus, error) {
	reportsByAddress, errorsByAddress := make(map[string]*wire.NodeReport), make(map[string]error)
	for {
		clusterMap := c.getNewestMap()
		var reports []*wire.NodeReport
		var unasked []string
		for _, address := range listAddresses(clusterMap) {
			if report, isAsked := reportsByAddress[address]; isAsked {
				reports = append(reports, report)
			} else {
				unasked = append(unasked, address)
			}
		}
		if len(unasked) == 0 {
			return clusterstatus.AssembleWithErrors(clusterMap, reports, errorsByAddress), nil
		}
		newestAddress, newestVersion := "", clusterMap.Version
		fetched, errs := c.fetchReports(ctx, unasked, leaderView)
		for index, report := range fetched {
			errorsByAddress[unasked[index]] = errors.Unwrap(errs[index]) // Without the address.
			if mismatch, ok := errors.AsType[*clusterversion.MismatchError](errs[index]); ok && report == nil {
				report = clusterstatus.NewIncompatibleReport(placement.FindAddress(clusterMap, unasked[index]).Id, mismatch.Peer)
			}
			if reportsByAddress[unasked[index]] = report; report.GetMapVersion() > newestVersion {
				newestAddress, newestVersion = unasked[index], report.MapVersion
			}
		}
		if newestAddress != "" {
			_ = c.updateMap(ctx, newestAddress) // If the node has just failed, the newest map is out of reach.
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

// fetchReports returns the reports of the nodes at addresses, with nil and an error for each that does not answer.
// If such a node is live in leaderView, which may be nil, another node asks it instead.
func (c *Client) fetchReports(ctx context.Context, addresses []string, leaderView *wire.ClusterStatus) ([]*wire.NodeReport, []error) {
	reports := make([]*wire.NodeReport, len(addresses))
	errs := runConcurrently(len(addresses), func(index int) (err error) {
		reports[index], err = c.GetNodeReport(ctx, addresses[index])
		return err
	})
	nodes, relayAddress := leaderView.GetNodes(), chooseRelay(addresses, reports, leaderView)
	runConcurrently(len(nodes), func(nodeIndex int) (err error) {
		index := slices.Index(addresses, nodes[nodeIndex].Address)
		if index >= 0 && nodes[nodeIndex].Live && reports[index] == nil && relayAddress != "" {
			reports[index], err = c.fetchReport(ctx, relayAddress, nodes[nodeIndex].Id)
		}
		return err
	})
	return reports, errs
}

// chooseRelay returns the metadata leader if it has one of reports, or else another of addresses that has, or "".
func chooseRelay(addresses []string, reports []*wire.NodeReport, leaderView *wire.ClusterStatus) (relayAddress string) {
	for index, address := range addresses {
		if reports[index] != nil && (relayAddress == "" || address == leaderView.GetMetadata().GetLeaderAddress()) {
			relayAddress = address
		}
	}
	return relayAddress
}

// WaitUntilReady waits until GetConfirmedStatus finds every group with a serving leader and all its
// replicas. If ctx ends first, the error names the first problems.
func (c *Client) WaitUntilReady(ctx context.Context) error {
	return c.WaitForStatus(ctx, (*wire.ClusterStatus).GetReady)
}

// WaitForStatus is WaitUntilReady with another condition.
func (c *Client) WaitForStatus(ctx context.Context, isReady func(*wire.ClusterStatus) bool) error {
	return pollUntil(ctx, func() (bool, error) {
		status, err := c.GetConfirmedStatus(ctx)
		if err != nil || isReady(status) {
			return err == nil, err
		}
		return false, fmt.Errorf("the cluster is not ready: %s", describeProblems(status.GetProblems()))
	})
}

func describeProblems(problems []*wire.Problem) string {
	const maxCount = 3
	var descriptions []string
	for _, problem := range problems[:min(len(problems), maxCount)] {
		descriptions = append(descriptions, problem.Description)
	}
	if len(problems) > maxCount {
		descriptions = append(descriptions, fmt.Sprintf("%d more problems", len(problems)-maxCount))
	}
	return strings.Join(descriptions, "; ")
}

// GetNodeReport returns the current state of the replicas on the node at address.
func (c *Client) GetNodeReport(ctx context.Context, address string) (*wire.NodeReport, error) {
	return c.fetchReport(ctx, address, 0)
}

// fetchReport asks the node at address for the report of the node nodeID, or for its own if that is 0.
func (c *Client) fetchReport(ctx context.Context, address string, nodeID uint32) (*wire.NodeReport, error) {
	request := &wire.AdminRequest{Body: &wire.AdminRequest_GetNodeReport{GetNodeReport: &wire.GetNodeReportRequest{NodeId: nodeID}}}
	response, err := c.callNode(ctx, address, wrapRequest(request), c.getQueryTimeout())
	return response.GetAdmin().GetNodeReport(), err
}
