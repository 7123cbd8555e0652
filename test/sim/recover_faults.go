package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// recoverCommand repeats `primakv recover` in the background, in a new process each time, until a run succeeds.
type recoverCommand struct {
	sim    *simulation
	config generation.Config
	// crashCount is the number of further runs that are killed at a random point.
	crashCount int
	result     *generation.Result // Nil until the success.
	lastErr    error
}

// startRecoverCommand confirms the destruction of the lost disks only if config allows a loss. Any
// other run must succeed without that.
func (s *simulation) startRecoverCommand(config generation.Config) *recoverCommand {
	config.AreLostDisksDestroyed = config.AcceptsDataLoss || config.ClosesLossyShards
	s.recoverCommand = &recoverCommand{sim: s, config: config, crashCount: s.scheduler.Rand().IntN(3)}
	s.recoverCommand.startRun()
	return s.recoverCommand
}

func (r *recoverCommand) startRun() {
	s, config, timeout := r.sim, r.config, recoverDelay
	if r.crashCount--; r.crashCount >= 0 {
		timeout = drawDuration(s.scheduler.Rand(), 2*time.Second>>s.scheduler.Rand().IntN(8))
	}
	c := s.startClient()
	config.Loop, config.Router, config.Time = c, c.router, time.Unix(0, 0).Add(s.scheduler.Now())
	for _, m := range s.machines {
		if !m.isLost {
			c.router.SetClusterMap(m.node.ClusterMap())
		}
	}
	for _, m := range s.machines {
		if m.isLost && placement.FindAddress(c.router.ClusterMap(), m.address) != nil {
			config.LostNodes = append(config.LostNodes, m.address)
		}
	}
	if config.CurrentNodes == nil {
		config.CurrentNodes = listAddresses(c.router.ClusterMap()) // No node runs on an old copy beside a lost machine.
	}
	endRun := func(result generation.Result, err error) {
		s.logf("recover --lost %v: %+v, %v", config.LostNodes, result, err)
		c.kill(true)
		s.network.endpoints = slices.DeleteFunc(s.network.endpoints, func(e *endpoint) bool { return e == c.endpoint })
		if r.lastErr = err; err == nil {
			s.coverage["recover: succeeded"]++
			r.result = &result
		} else if !isLossRefused(err) {
			// Damaged replicas may need a new generation, in which they can elect a leader and combine their copies.
			r.config.ClosesLossyShards = r.config.ClosesLossyShards || errors.As(err, new(*generation.DataLossError))
			s.coverage["recover: failed or was killed"]++
			// A damaged shard needs seconds for its repair, which each run interrupts.
			s.scheduler.After(drawDuration(s.scheduler.Rand(), recoverDelay>>s.scheduler.Rand().IntN(6)), r.startRun)
		}
	}
	c.Post(func() { generation.Recover(config, endRun) })
	c.After(timeout, func() { endRun(generation.Result{}, errCancelled) })
}

// isRunning is false once a run has succeeded or refused a loss. r may be nil.
func (r *recoverCommand) isRunning() bool {
	return r != nil && r.result == nil && !isLossRefused(r.lastErr)
}

// isLossRefused reports whether err names a possible loss that no repair of damaged tables can end.
func isLossRefused(err error) bool {
	var loss *generation.DataLossError
	return errors.As(err, &loss) && !slices.Equal(loss.Shards, loss.UnreadableShards)
}

// wait returns the error of the last run.
func (r *recoverCommand) wait() error {
	for deadline := r.sim.scheduler.Now() + recoveryTimeout; r.isRunning(); r.sim.scheduler.Advance(10 * time.Millisecond) {
		if r.sim.scheduler.Now() > deadline {
			return errors.Join(fmt.Errorf("recover did not succeed within %v\n%s", recoveryTimeout, r.sim.describeReplicas()), r.lastErr)
		}
	}
	return r.lastErr
}

// recoverLostMachine loses a machine within the fault tolerance, and retires it while the other faults continue.
// The history must keep every promise.
func (s *simulation) recoverLostMachine(target *machine) func() {
	if m := s.chooseDamaged(target); !s.isOneOfTwoVoters(m) && s.findNode(m).GetState() != wire.NodeState_REMOVED && s.crashForLoss(m) {
		s.logf("%s is lost", m.address)
		m.isLost = true
		s.addMachine().start()
		s.replaceStrandedOperator()
		s.settings.duration += 2 * time.Second // Leaves time for transactions in the new generation.
		s.startRecoverCommand(generation.Config{})
	}
	return nil
}

// finishRecoverCommand requires that the command of recoverLostMachine, if any, ends without a loss.
func (s *simulation) finishRecoverCommand() error {
	if s.recoverCommand == nil {
		return nil
	}
	err := s.recoverCommand.wait()
	if err != nil && s.restoreLastCopies() {
		err = s.recoverCommand.wait()
	}
	return err
}
