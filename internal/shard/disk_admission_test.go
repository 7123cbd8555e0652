package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// diskHarness is a harness whose leader is limited by a disk with a reserve of 300 MiB.
type diskHarness struct {
	*harness
	disk diskspace.ReplicaDisk
}

const (
	lowMebibytes       = 500
	fullMebibytes      = 250
	criticalMebibytes  = 16
	exhaustedMebibytes = 1
)

// newDiskHarness stores valueSize bytes under key a, and a counter under key n.
func newDiskHarness(t *testing.T, freeMebibytes int64, valueSize int) *diskHarness {
	h := &diskHarness{harness: newHarness(t)}
	h.leader.config.Disks = h
	require.Contains(t, h.sendPrewrite(0, "txn=10 one-phase add=(n:1) put=(a:"+strings.Repeat("x", valueSize)+")"), "committed")
	h.disk = diskspace.ReplicaDisk{NodeID: 3, Space: &wire.DiskSpace{FreeBytes: freeMebibytes << 20, ReserveBytes: 300 << 20}}
	h.runLine("sleep ms=50")
	return h
}

func (h *diskHarness) GetLimitingDisk() diskspace.ReplicaDisk { return h.disk }

func (h *diskHarness) parseLine(line string) *datadriven.TestData {
	command, arguments, err := datadriven.ParseLine(line)
	require.NoError(h.t, err)
	return &datadriven.TestData{Cmd: command, CmdArgs: arguments}
}

func (h *diskHarness) runLine(line string) string { return h.runCommand(h.t, h.parseLine(line)) }

func (h *diskHarness) sendPrewrite(growthAllowance uint32, arguments string) string {
	request := scriptArguments{h.t, h.parseLine("prewrite ttl=60000 " + arguments)}.buildRequest(h.leader.config.Group)
	request.GetPrewrite().GrowthAllowance = growthAllowance
	return h.sendRequest(fmt.Sprint("prewrite ", request.GetPrewrite().StartTs), request)
}

func (h *diskHarness) sendRequest(label string, request *wire.Request) string {
	h.output, h.labels = nil, append(h.labels, label)
	request.Id = uint64(len(h.labels))
	h.leader.HandleCall(rpc.Call{Request: request, Responder: h.harness})
	h.loop.Advance(0)
	h.replicate()
	return strings.Join(h.output, "\n")
}

func TestDiskLevelsLimitGrowth(t *testing.T) {
	longValue := strings.Repeat("y", 400)
	for _, test := range []struct {
		freeMebibytes       int64
		growthAllowance     uint32
		mutations, expected string
	}{
		{lowMebibytes, 0, "put=(b:" + longValue + ")", "prepared"},
		{fullMebibytes, 0, "put=(b:y)", "DISK_FULL"},
		{fullMebibytes, 0, "put=(a:yyyy)", "DISK_FULL"},
		{fullMebibytes, 0, "add=(m:1)", "DISK_FULL"},
		{fullMebibytes, 300, "put=(b:" + longValue + ")", "prepared"},
		{criticalMebibytes, 300, "put=(b:" + longValue + ")", "DISK_FULL"},
		{criticalMebibytes, 300, "put=(b:y)", "prepared"},
		{criticalMebibytes, 0, "put=(a:yyy) add=(n:1)", "prepared"},
		{criticalMebibytes, 0, "put=(a:y) if=(xxx)", "prepared"},
		{criticalMebibytes, 0, "delete=(a)", "prepared"},
		{exhaustedMebibytes, 300, "delete=(a)", "OVERLOADED"},
		{exhaustedMebibytes, 0, "put=(b:y)", "DISK_FULL"},
	} {
		h := newDiskHarness(t, test.freeMebibytes, 3)
		require.Contains(t, h.sendPrewrite(test.growthAllowance, "txn=20 "+test.mutations), test.expected, "%+v", test)
	}
}

func TestOverwriteOfAValueDeletedSinceItsReadConflictsOnAFullDisk(t *testing.T) {
	value := strings.Repeat("y", 400)
	h := newDiskHarness(t, criticalMebibytes, len(value))
	require.Contains(t, h.sendPrewrite(0, "txn=30 delete=(a)"), "prepared")
	require.Contains(t, h.runLine("commit txn=30 at=40"), "committed")
	require.Contains(t, h.sendPrewrite(300, "txn=20 put=(a:"+value+")"), "CONFLICT")
	require.Contains(t, h.sendPrewrite(300, "txn=50 put=(a:"+value+")"), "DISK_FULL")
}

func TestMoveOfALockedValueWaitsForItsOutcomeOnAFullDisk(t *testing.T) {
	value := strings.Repeat("y", 400)
	for decision, expected := range map[string]string{
		"commit txn=20 at=25": "prewrite 30: prepared",
		"abort txn=20":        "DISK_FULL",
	} {
		h := newDiskHarness(t, lowMebibytes, 3)
		require.Contains(t, h.sendPrewrite(0, "txn=20 put=(c:"+value+")"), "prepared")
		h.disk.Space = &wire.DiskSpace{FreeBytes: criticalMebibytes << 20, ReserveBytes: 300 << 20}
		require.Empty(t, h.sendPrewrite(300, "txn=30 put=(b:"+value+") delete=(c)"))
		require.Contains(t, h.runLine(decision)+h.runLine("sleep ms=50"), expected)
	}
}

func TestExhaustedDiskAdmitsDecisionsAndRepeatedPrewrites(t *testing.T) {
	h := newDiskHarness(t, lowMebibytes, 3)
	require.Contains(t, h.sendPrewrite(0, "txn=20 put=(b:y)"), "prepared")
	require.Contains(t, h.sendPrewrite(0, "txn=30 put=(c:y)"), "prepared")
	h.disk.Space = &wire.DiskSpace{ReserveBytes: 300 << 20}
	require.Contains(t, h.sendPrewrite(0, "txn=20 put=(b:y)"), "prepared")
	require.Contains(t, h.runLine("commit txn=20 at=40"), "commit 20: committed")
	require.Contains(t, h.runLine("abort txn=30"), "abort 30: aborted")
}

// At the minimum rate, 512 KiB take a second.
func TestOverwriteIsPacedByTheValueThatItMovesToTheUndoLog(t *testing.T) {
	h := newDiskHarness(t, criticalMebibytes, 512<<10)
	require.Contains(t, h.sendPrewrite(300, "txn=20 put=(a:y)"), "prepared")
	require.Contains(t, h.sendPrewrite(64<<10, "txn=30 put=(b:"+strings.Repeat("y", 32<<10)+")"), "QUEUED")
	require.Contains(t, h.sendPrewrite(0, "txn=40 add=(n:1)"), "prepared", "a small prewrite passes both")
	require.NotContains(t, h.runLine("sleep ms=900"), "prewrite 30")
	require.Contains(t, h.runLine("sleep ms=200"), "prewrite 30: prepared")
}

func TestPacedPrewriteEndsWithTheTermOrIsRepeatedAboveTheQueueTime(t *testing.T) {
	h := newDiskHarness(t, criticalMebibytes, 512<<10)
	h.disk.ReplicaCount = 2
	require.Contains(t, h.sendPrewrite(300, "txn=20 put=(a:y)"), "prepared")
	require.Contains(t, h.sendPrewrite(300, "txn=30 put=(a:y)"), "QUEUED")
	require.Empty(t, h.sendPrewrite(300, "txn=40 put=(a:y)"))
	require.Contains(t, h.runLine("sleep ms=500"), "prewrite 40: error BLOCKED")
	h.runLine("change-leader")
	require.Contains(t, h.runLine("sleep ms=2100"), "prewrite 30: error NOT_LEADER")
}

func TestRepeatedDiskRefusalsAreDelayed(t *testing.T) {
	h := newDiskHarness(t, fullMebibytes, 3)
	require.Contains(t, h.sendPrewrite(0, "txn=20 put=(b:y)"), "DISK_FULL")
	require.Empty(t, h.sendPrewrite(0, "txn=30 put=(b:y)"))
	require.Contains(t, h.runLine("sleep ms=200"), "prewrite 30: error DISK_FULL")
}

func TestRefusedTxnStaysAbortedWithoutARecordBelowTheHorizon(t *testing.T) {
	h := newDiskHarness(t, fullMebibytes, 3)
	require.Contains(t, h.sendPrewrite(0, "txn=20 one-phase put=(b:y)"), "DISK_FULL")
	abort := scriptArguments{t, h.parseLine("abort txn=20")}.buildRequest(h.leader.config.Group)
	abort.GetAbort().ExpiresAtHorizon = true
	require.Contains(t, h.sendRequest("abort 20", abort), "abort 20: aborted")
	h.disk = diskspace.ReplicaDisk{}
	require.Contains(t, h.sendPrewrite(0, "txn=20 one-phase put=(b:y)"), "TXN_ABORTED")

	h.runLine("watermarks safe-point=100 horizon=100 outcomes=5")
	_, isStored := h.leader.store.GetOutcome(20)
	require.False(t, isStored)
	require.Contains(t, h.sendPrewrite(0, "txn=20 one-phase put=(b:y)"), "TXN_TOO_OLD")
	require.Contains(t, h.runLine("status txn=20"), "status 20: aborted")
	require.Contains(t, h.runLine("abort txn=20"), "abort 20: aborted")
	require.Contains(t, h.runLine("status txn=10"), "status 10: committed")
	require.Contains(t, h.runLine("status txn=4"), "TXN_TOO_OLD")
	require.Contains(t, h.runLine("status txn=100"), "status 100: none")
}

func TestPacedPrewriteIsCheckedAgain(t *testing.T) {
	h := newDiskHarness(t, lowMebibytes, 3)
	h.disk.ReplicaCount = 1000
	value := strings.Repeat("y", 15<<10) // It takes about 150 ms.
	require.Contains(t, h.sendPrewrite(0, "txn=20 put=(b:"+value+")"), "prepared")
	require.Empty(t, h.sendPrewrite(0, "txn=30 put=(c:"+value+")"))
	h.disk.Space = &wire.DiskSpace{FreeBytes: fullMebibytes << 20, ReserveBytes: 300 << 20}
	require.Contains(t, h.runLine("sleep ms=200"), "prewrite 30: error DISK_FULL")
}
