package chaos

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/chaos/clockskew"
)

const (
	// clockStep is the initial difference between the wall clocks of consecutive processes.
	clockStep    = 50 * time.Millisecond
	maxClockJump = 5 * time.Minute
)

// runClockSkew moves wall clocks in both directions and monotonic clocks forward, on the nodes and
// on a client process, while the oracle fails over.
func runClockSkew(r *run) error {
	if err := r.checkClocksAreSkewable(); err != nil {
		return err
	}
	config := r.newWorkloadConfig("background", txnMix{Reads: 15, Scans: 8, Races: 15, Abandons: 2}, max(r.Rate/2, 1))
	client, err := r.startChild(childConfig{Workload: &config})
	if err != nil {
		return err
	}
	defer client.kill()
	config.Seed = r.random.Uint64()
	r.startWorkload(config)
	// The client follows the nodes.
	shift := func(process int, wallJump, monotonicJump time.Duration) error {
		r.logger.Printf("move the clocks of process %d: wall %v, monotonic %v", process+1, wallJump, monotonicJump)
		if process == r.NodeCount {
			return clockskew.Shift(client.process.Command.Path, client.process.PID(), wallJump, monotonicJump)
		}
		return clockskew.Shift(r.nodeExecutable, r.cluster.PID(process), wallJump, monotonicJump)
	}
	for process := range r.NodeCount + 1 {
		if err := shift(process, time.Duration(process-1)*clockStep, 0); err != nil {
			return err
		}
	}
	end, jumpRandom := readClock()+r.Duration, rand.New(rand.NewPCG(r.Seed, 1))
	var group errgroup.Group
	group.Go(func() error { return r.jumpClocks(jumpRandom, end, shift) })
	group.Go(func() error { return r.failOverOracle(end) })
	return group.Wait()
}

// checkClocksAreSkewable observes a jump in the Date header of a node's HTTP server.
func (r *run) checkClocksAreSkewable() error {
	if err := clockskew.Shift(r.nodeExecutable, r.cluster.PID(0), -time.Hour, 0); err != nil {
		return err
	}
	response, err := http.Head("http://" + r.Endpoints[0])
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if date, err := http.ParseTime(response.Header.Get("Date")); err != nil || time.Since(date) < time.Hour {
		return fmt.Errorf("node 1 reports the date %q after its clock was set back by an hour", response.Header.Get("Date"))
	}
	return clockskew.Shift(r.nodeExecutable, r.cluster.PID(0), time.Hour, 0)
}

func (r *run) jumpClocks(random *rand.Rand, end time.Duration, shift func(process int, wallJump, monotonicJump time.Duration) error) error {
	for readClock() < end {
		if err := sleep(r.ctx, drawDuration(random, 100*time.Millisecond, 500*time.Millisecond)); err != nil {
			return err
		}
		process, jump := random.IntN(r.NodeCount+1), drawDuration(random, time.Minute, maxClockJump)
		var err error
		switch random.IntN(3) {
		case 0:
			r.addFigure("wall_jumps_backward", 1)
			err = shift(process, -jump, 0)
		case 1:
			r.addFigure("wall_jumps_forward", 1)
			err = shift(process, jump, 0)
		default:
			r.addFigure("monotonic_jumps_forward", 1)
			err = shift(process, jump, jump)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// failOverOracle alternately pauses and kills the metadata group's leader.
func (r *run) failOverOracle(end time.Duration) error {
	for count := r.Seed; readClock() < end; count++ {
		if err := errors.Join(sleep(r.ctx, 1500*time.Millisecond), r.waitUntilReady()); err != nil {
			return err
		}
		interrupt := r.pauseNode
		if count%2 == 1 {
			interrupt = r.crashNode
		}
		r.addFigure("oracle_failures", 1)
		if err := interrupt(r.findLeader(keyspace.MetadataGroup, 0), 2*time.Second); err != nil {
			return err
		}
	}
	return nil
}
