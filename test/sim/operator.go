package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

const (
	operatorTimeout = 2 * time.Second
	// recoveryTimeout is how long the cluster may take to reach each goal once faults have stopped.
	recoveryTimeout = time.Minute
	// recoverDelay is how long the operator waits for the replacement of a lost machine.
	recoverDelay = 10 * time.Second
)

// runUntilDone calls start and advances time until the operation that it starts calls done.
func (s *simulation) runUntilDone(start func(done func())) {
	isDone := false
	s.operator.Post(func() { start(func() { isDone = true }) })
	for deadline := s.scheduler.Now() + recoveryTimeout; !isDone; s.scheduler.Advance(time.Millisecond) {
		if s.scheduler.Now() > deadline {
			panic(fmt.Errorf("an operation did not end within %v", recoveryTimeout))
		}
	}
}

// waitUntil repeats check until it returns nil, and otherwise returns its last error.
func (s *simulation) waitUntil(timeout time.Duration, check func() error) error {
	deadline := s.scheduler.Now() + timeout
	for {
		if err := check(); err == nil || s.scheduler.Now() > deadline {
			return err
		}
		s.scheduler.Advance(100 * time.Millisecond)
	}
}

func newAdminRequest(request *wire.AdminRequest) *wire.Request {
	return &wire.Request{Body: &wire.Request_Admin{Admin: request}}
}

// callNode sends request to address, or to the metadata group's leader if address is empty.
func (s *simulation) callNode(address string, request *wire.AdminRequest) (result *wire.AdminResponse, err error) {
	s.runUntilDone(func(done func()) {
		receive := func(response *wire.Response) {
			if result = response.GetAdmin(); response.Error != nil {
				err = errors.New(response.Error.Message)
			}
			done()
		}
		if address == "" {
			s.operator.router.Call(newAdminRequest(request), operatorTimeout, receive)
		} else {
			s.operator.router.CallNode(address, newAdminRequest(request), operatorTimeout, receive)
		}
	})
	return result, err
}

// setNodeState sends change in the background, and calls done whatever the result.
func (s *simulation) setNodeState(change *wire.SetNodeStateRequest, done func()) {
	request := newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_SetNodeState{SetNodeState: change}})
	s.operator.Post(func() { s.operator.router.Call(request, operatorTimeout, func(*wire.Response) { done() }) })
}

// recoverCluster runs `primakv recover --lost` with the options in config. It omits a lost machine that no other knows.
// The operator confirms that no node runs on an old copy.
func (s *simulation) recoverCluster(config generation.Config, lost ...*machine) (result generation.Result, err error) {
	s.coverage["recover"]++
	s.runUntilDone(func(done func()) {
		config.Loop, config.Router, config.Time = s.operator, s.operator.router, time.Unix(0, 0).Add(s.scheduler.Now())
		for _, m := range s.machines {
			if !slices.Contains(lost, m) {
				config.Router.SetClusterMap(m.node.ClusterMap())
			}
		}
		for _, m := range lost {
			if placement.FindAddress(config.Router.ClusterMap(), m.address) != nil {
				config.LostNodes = append(config.LostNodes, m.address)
			}
		}
		config.CurrentNodes = listAddresses(config.Router.ClusterMap())
		s.logf("recover --lost %v", config.LostNodes)
		config.AreLostDisksDestroyed = config.AcceptsDataLoss || config.ClosesLossyShards
		run := generation.Recover(config, func(final generation.Result, finalErr error) {
			result, err = final, finalErr
			done()
		})
		// The cancellation must precede the timeout of runUntilDone, even if the operator's clock is slow.
		timeout := time.Duration(float64(recoveryTimeout-time.Second) * min(1, s.operator.clockRate))
		s.operator.After(timeout, func() { run.Cancel(context.DeadlineExceeded) })
	})
	return result, err
}

func listAddresses(clusterMap *wire.ClusterMap) (addresses []string) {
	for _, node := range clusterMap.Nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
