package continuity

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// testProcess is its own Source.
type testProcess struct {
	*Monitor
	nodeID     uint64
	bootTime   time.Duration
	generation uint64
}

func (p *testProcess) ReadBootTime() time.Duration { return p.bootTime }
func (p *testProcess) ReadGeneration() uint64      { return p.generation }

func startProcess(nodeID uint64, bootTime time.Duration) *testProcess {
	p := &testProcess{nodeID: nodeID, bootTime: bootTime}
	p.Monitor = NewMonitor(p, slog.New(slog.DiscardHandler))
	return p
}

// startPair returns two processes with unrelated clocks that have exchanged messages.
func startPair() (local, peer *testProcess) {
	local, peer = startProcess(1, time.Hour), startProcess(2, 1000*time.Hour)
	peer.receive(local.makeMessage(peer))
	local.receive(peer.makeMessage(local))
	return local, peer
}

func runFor(duration time.Duration, processes ...*testProcess) {
	const step = 100 * time.Millisecond
	for range duration / step {
		for _, p := range processes {
			p.bootTime += step
			p.Observe()
		}
	}
}

func (p *testProcess) makeMessage(recipient *testProcess) *wire.RaftMessage {
	message := &wire.RaftMessage{From: p.nodeID, To: recipient.nodeID}
	p.Stamp(message, p.Observe())
	return message
}

func (p *testProcess) receive(message *wire.RaftMessage) Interruptions {
	return p.Receive(message, p.Observe()).Interruptions
}

func TestEachObserverSeesAPauseThatCountsOnce(t *testing.T) {
	for pause, expectedCount := range map[time.Duration]int{MaxGap - time.Millisecond: 0, MaxGap: 1, time.Hour: 1} {
		p := startProcess(1, time.Hour)
		p.bootTime += pause
		var group sync.WaitGroup
		observations := make([]Observation, 8)
		for index := range observations {
			group.Go(func() { observations[index] = p.Observe() })
		}
		group.Wait()
		for _, observed := range observations {
			require.Equal(t, Interruptions{Count: expectedCount}, observed.Interruptions)
		}
	}
}

func TestNewGenerationCountsOnce(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		p := startProcess(1, time.Hour)
		p.generation, p.bootTime = 1, p.bootTime+pause
		for range 2 {
			require.Equal(t, Interruptions{1, 1}, p.Observe().Interruptions)
		}
	}
}

func TestLostTimeCountsOnceWhicheverSideSendsFirst(t *testing.T) {
	for lostTime, expected := range map[time.Duration]Interruptions{200 * time.Millisecond: {}, 300 * time.Millisecond: {1, 1}, time.Minute: {1, 1}} {
		for _, sendsFirst := range []bool{false, true} {
			local, peer := startPair()
			runFor(lostTime, peer)
			runFor(10*time.Second, local, peer)
			if sendsFirst {
				peer.receive(local.makeMessage(peer))
			}
			for range 3 {
				require.Equal(t, expected, local.receive(peer.makeMessage(local)))
				require.Zero(t, peer.receive(local.makeMessage(peer)))
				runFor(time.Minute, local, peer)
			}
		}
	}
}

func TestClockThatHasGoneBackNeedsNoMinimumLoss(t *testing.T) {
	local, peer := startPair()
	local.bootTime -= 5 * time.Millisecond
	require.Equal(t, Interruptions{1, 1}, local.receive(peer.makeMessage(local)))
}

func TestDelayedMessagesInterruptNobody(t *testing.T) {
	local, peer := startPair()
	toPeer, toLocal := local.makeMessage(peer), peer.makeMessage(local)
	runFor(time.Hour, local, peer)
	require.Zero(t, peer.receive(toPeer))
	require.Zero(t, local.receive(toLocal))
	require.Zero(t, local.receive(peer.makeMessage(local)))
	require.Zero(t, peer.receive(local.makeMessage(peer)))
}

func TestDriftBetweenConnectedPeersDoesNotAccumulate(t *testing.T) {
	local, peer := startPair()
	for range 100 {
		runFor(900*time.Millisecond, local)
		runFor(time.Second, peer)
		require.Zero(t, local.receive(peer.makeMessage(local)))
		require.Zero(t, peer.receive(local.makeMessage(peer)))
	}
}

func TestRebootedNodeIsComparedWithItsNewClock(t *testing.T) {
	_, peer := startPair()
	local := startProcess(1, time.Second)
	require.Zero(t, local.receive(peer.makeMessage(local)))
	peer.receive(local.makeMessage(peer))
	runFor(time.Minute, peer)
	require.Equal(t, Interruptions{1, 1}, local.receive(peer.makeMessage(local)))
}

func TestMachineReadsOnlyAnAdvertisedGeneration(t *testing.T) {
	for flags, expectedCount := range map[uint64]int{0: 0, 1 << 8: 1} {
		page := make([]byte, os.Getpagesize())
		copy(page, "VCLK")
		binary.LittleEndian.PutUint64(page[24:], flags)
		device, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
		require.NoError(t, err)
		_, err = device.Write(page)
		require.NoError(t, err)

		machine := new(Machine)
		require.NoError(t, machine.MapGeneration(device.Name()+".missing"))
		require.NoError(t, machine.MapGeneration(device.Name()))
		monitor := NewMonitor(machine, slog.New(slog.DiscardHandler))
		_, err = device.WriteAt([]byte{1}, 104)
		require.NoError(t, err)
		require.Equal(t, expectedCount, monitor.Observe().RestoreCount)
		require.NoError(t, machine.Close())
		require.NoError(t, device.Close())
	}
}

// BenchmarkFrame measures what a frame with one append and its response cost.
func BenchmarkFrame(b *testing.B) {
	monitor := NewMonitor(new(Machine), slog.New(slog.DiscardHandler))
	monitor.Receive(&wire.RaftMessage{From: 2, SenderProcessId: 1}, monitor.Observe())
	request, response := &wire.RaftMessage{From: 2}, &wire.RaftMessage{To: 2, Type: wire.RaftMessageType_RAFT_APPEND_RESPONSE}
	for b.Loop() {
		monitor.Stamp(response, monitor.Receive(request, monitor.Observe()))
	}
}

// reportClock passes the bound of p for the clock of subject to recipient.
func (p *testProcess) reportClock(subject, recipient *testProcess) {
	message := p.makeMessage(recipient)
	p.AddPeerClock(message, uint32(subject.nodeID), p.Observe())
	recipient.receive(message)
}

// See journal/bug-outdated-clock-replaces-a-current-one.md.
func TestClockOfAnEarlierProcessDoesNotHideLostTime(t *testing.T) {
	for lostTime, expected := range map[time.Duration]Interruptions{0: {}, time.Minute: {1, 1}} {
		for _, isReported := range []bool{true, false} {
			earlier, current := startProcess(1, time.Hour), startProcess(1, 2*time.Hour)
			leader, lagging, otherLeader := startProcess(2, 3*time.Hour), startProcess(3, 4*time.Hour), startProcess(4, 5*time.Hour)
			if isReported {
				otherLeader.receive(earlier.makeMessage(otherLeader))
				leader.receive(current.makeMessage(leader))
				leader.reportClock(current, lagging)
				otherLeader.reportClock(earlier, lagging)
			} else {
				lagging.receive(current.makeMessage(lagging))
				lagging.receive(earlier.makeMessage(lagging))
			}
			runFor(lostTime, lagging)
			lagging.receive(current.makeMessage(lagging))
			require.Equal(t, expected, current.receive(lagging.makeMessage(current)), "isReported=%v", isReported)
		}
	}
}
