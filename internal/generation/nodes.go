package generation

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// attemptTimeout separates the copies of an unanswered request to a node. A lost node gets only one.
	attemptTimeout = 2500 * time.Millisecond
	retryDelay     = 100 * time.Millisecond
	// inspectionTimeout allows for the three round trips of a new TLS connection, at a second each.
	inspectionTimeout = 5 * time.Second
	// updateTimeout bounds a step that waits for a node's disk.
	updateTimeout = 30 * time.Second
	// slowDiskTimeout extends a step for a node that runs. It is finite because a hung disk would keep the other nodes frozen.
	slowDiskTimeout = 90 * time.Second
)

// inspection is a node's latest description of itself, or why it has given none.
type inspection struct {
	*wire.NodeInspection
	failure *wire.Error
	// isRunning means that the node has answered a request that needs no disk, despite failure.
	isRunning bool
}

// inspect asks each node of the newest map that it finds, and then chooses the survivors.
func (r *Run) inspect(done func(error)) {
	unasked := slices.DeleteFunc(slices.Clone(r.newestMap.Nodes), func(node *wire.Node) bool {
		_, isAsked := r.inspections[node.Id]
		return isAsked || node.State == wire.NodeState_REMOVED
	})
	if len(unasked) == 0 {
		done(r.chooseSurvivors())
		return
	}
	lost, _ := r.findNodes(r.config.LostNodes, ErrInvalidLostNodes) // A newer map may have the unknown names.
	pendingCount := len(unasked)
	for _, node := range unasked {
		record := func(failure *wire.Error, isRunning bool) {
			if failure != nil {
				r.inspections[node.Id] = inspection{failure: failure, isRunning: isRunning}
			}
			if pendingCount--; pendingCount == 0 {
				r.inspect(done)
			}
		}
		if slices.Contains(lost, node) {
			r.callNode(node, newInspectRequest(), 0, func(failure *wire.Error) { record(failure, false) })
		} else {
			r.callSurvivor(node, newInspectRequest(), inspectionTimeout, record)
		}
	}
}

// callSurvivor is callNode with timeout, followed by slowDiskTimeout if node provably runs. Even an inspection waits for the disk
// of a node that is frozen or starts a generation.
func (r *Run) callSurvivor(node *wire.Node, request *wire.RecoveryRequest, timeout time.Duration, done func(failure *wire.Error, isRunning bool)) {
	r.callNode(node, request, r.config.Loop.Now()+timeout, func(failure *wire.Error) {
		if failure.GetCode() != wire.ErrorCode_UNAVAILABLE {
			done(failure, false)
			return
		}
		r.probeNode(node, func(isRunning bool) {
			if isRunning {
				r.callNode(node, request, r.config.Loop.Now()+slowDiskTimeout, func(failure *wire.Error) { done(failure, true) })
			} else {
				done(failure, false)
			}
		})
	})
}

// probeNode passes to done whether node returns its report. It does not call done after the end of the run.
func (r *Run) probeNode(node *wire.Node, done func(isRunning bool)) {
	request := wrapRequest(&wire.AdminRequest{Body: &wire.AdminRequest_GetNodeReport{GetNodeReport: new(wire.GetNodeReportRequest)}})
	r.config.Router.CallNode(node.Address, request, attemptTimeout, func(response *wire.Response) {
		if r.done != nil {
			done(response.GetAdmin().GetNodeReport().GetNodeId() == node.Id)
		}
	})
}

// findNodes resolves node IDs and addresses. An address names the latest node that has had it. The error for an unknown name wraps errInvalid.
func (r *Run) findNodes(names []string, errInvalid error) (nodes []*wire.Node, err error) {
	nodesByName := map[string]*wire.Node{}
	for _, node := range r.newestMap.Nodes {
		nodesByName[node.Address], nodesByName[strconv.Itoa(int(node.Id))] = node, node
	}
	for _, name := range names {
		if node := nodesByName[name]; node != nil {
			nodes = append(nodes, node)
		} else {
			err = fmt.Errorf("%w: cluster %s has no node with address or ID %q", errInvalid, r.newestMap.ClusterId, name)
		}
	}
	return nodes, err
}

// chooseSurvivors checks the inspections.
func (r *Run) chooseSurvivors() error {
	lost, lostErr := r.findNodes(r.config.LostNodes, ErrInvalidLostNodes)
	current, currentErr := r.findNodes(r.config.CurrentNodes, ErrInvalidCurrentNodes)
	if err := cmp.Or(lostErr, currentErr); err != nil {
		return err
	}
	r.confirmedNodeIDs = listNodeIDs(current)
	var silentAddresses []string
	var firstFailure *wire.Error
	for _, node := range r.newestMap.Nodes {
		found := r.inspections[node.Id]
		switch isLost := slices.Contains(lost, node); {
		case node.State == wire.NodeState_REMOVED:
		case r.config.GetVersionMismatch != nil && r.config.GetVersionMismatch(node.Address) != nil:
			return fmt.Errorf("node %d at %s is not lost, but runs another version; restart it with the release that `primakv status` names", node.Id, node.Address)
		case isLost && len(found.GetLogs()) > 0:
			return fmt.Errorf("%w: node %d at %s runs and has data; omit it, or stop it first", ErrInvalidLostNodes, node.Id, node.Address)
		case isLost:
			r.result.RetiredNodes = append(r.result.RetiredNodes, node)
		case found.isRunning:
			return fmt.Errorf("%w; node %d at %s runs, but has not described its logs within %v: check its disk, and repeat the command (%s)",
				ErrNodeUnavailable, node.Id, node.Address, slowDiskTimeout, found.failure.Message)
		case found.failure != nil:
			silentAddresses, firstFailure = append(silentAddresses, node.Address), cmp.Or(firstFailure, found.failure)
		case len(found.Logs) > 0 && found.ClusterMap.Generation < r.newestMap.Generation && !IsAwaitedBy(r.newestMap, found.Promises):
			return fmt.Errorf("the data directory of node %d at %s predates an earlier recovery; stop the node, and name it in --lost", node.Id, node.Address)
		default:
			r.survivors = append(r.survivors, node)
		}
	}
	if len(silentAddresses) > 0 {
		return fmt.Errorf("%w; start %s, or add that to --lost (%s: %s)", ErrNodeUnavailable, strings.Join(silentAddresses, ","), silentAddresses[0], firstFailure.Message)
	}
	return nil
}

// listInitializedSurvivors omits those that have yet to join. After the freeze, they can get data only in the new generation.
func (r *Run) listInitializedSurvivors() []*wire.Node {
	return slices.DeleteFunc(slices.Clone(r.survivors), func(node *wire.Node) bool { return r.inspections[node.Id].ClusterMap == nil })
}

// IsAwaitedBy reports whether a node of an earlier generation, which has promises, may yet have to start that of clusterMap.
// A recovery finishes only after all of its nodes have, so a directory with its promise is then an old copy.
func IsAwaitedBy(clusterMap *wire.ClusterMap, promises []*wire.GenerationPromise) bool {
	return slices.ContainsFunc(promises, func(promise *wire.GenerationPromise) bool {
		return promise.Generation > clusterMap.Generation || promise.Generation == clusterMap.Generation && clusterMap.PendingRecovery != nil
	})
}

// IsRetirement reports whether promise is one that a node has stored on learning of its retirement, and not for a run.
func IsRetirement(promise *wire.GenerationPromise) bool { return promise.RunId == 0 }

// callSurvivors calls done with the first failure, once each survivor has answered or timed out.
func (r *Run) callSurvivors(newRequest func(*wire.Node) *wire.RecoveryRequest, done func(error)) {
	var firstErr error
	for _, node := range r.survivors {
		r.pendingAddresses = append(r.pendingAddresses, node.Address)
	}
	for _, node := range r.survivors {
		r.callSurvivor(node, newRequest(node), updateTimeout, func(failure *wire.Error, _ bool) {
			if failure != nil && firstErr == nil {
				if firstErr = fmt.Errorf("node %d at %s: %s", node.Id, node.Address, failure.Message); failure.Code == wire.ErrorCode_UNAVAILABLE {
					firstErr = fmt.Errorf("%w: %w", ErrNodeUnavailable, firstErr)
				}
			}
			index := slices.Index(r.pendingAddresses, node.Address)
			if r.pendingAddresses = slices.Delete(r.pendingAddresses, index, index+1); len(r.pendingAddresses) == 0 {
				done(firstErr)
			}
		})
	}
}

func newInspectRequest() *wire.RecoveryRequest {
	return &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Inspect{Inspect: true}}
}

func wrapRecoveryRequest(request *wire.RecoveryRequest) *wire.Request {
	return wrapRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Recovery{Recovery: request}})
}

func wrapRequest(request *wire.AdminRequest) *wire.Request {
	return &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_Admin{Admin: request}}
}
