package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// slowPrimary answers each query with state after latency, unless the query times out first.
type slowPrimary struct {
	*harness
	latency    time.Duration
	state      wire.TxnState
	queryCount int
}

func (p *slowPrimary) Call(_ *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	p.queryCount++
	response := &wire.Response{Body: &wire.Response_Status{Status: &wire.TxnStatus{State: p.state}}}
	if timeout < p.latency {
		response = &wire.Response{Error: &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}}
	}
	p.loop.After(min(timeout, p.latency), func() { done(response) })
}

func newSlowPrimary(t *testing.T, latency time.Duration, state wire.TxnState) *slowPrimary {
	p := &slowPrimary{harness: newHarness(t), latency: latency, state: state}
	p.leader.config.Caller = p
	return p
}

func (p *slowPrimary) runLine(line string) {
	command, arguments, err := datadriven.ParseLine(line)
	require.NoError(p.t, err)
	p.runCommand(p.t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
}

func TestExpiredLockIsResolvedByASlowPrimary(t *testing.T) {
	p := newSlowPrimary(t, 1500*time.Millisecond, wire.TxnState_ABORTED)
	p.runLine("prewrite txn=10 put=(k:a) secondary ttl=50")
	p.runLine("sleep ms=10000")
	require.Zero(t, p.leader.Report().LockCount, "locks after %d queries", p.queryCount)
}

func TestLiveLocksSendFewQueriesToASlowPrimary(t *testing.T) {
	p := newSlowPrimary(t, 300*time.Millisecond, wire.TxnState_PREPARED)
	p.runLine("prewrite txn=10 put=(k:a) secondary ttl=60000")
	p.runLine("sleep ms=1000")
	require.Equal(t, 1, p.queryCount)

	p.runLine("prewrite txn=11 put=(l:a) secondary ttl=60000")
	p.runLine("sleep ms=1500")
	require.Equal(t, 1, p.queryCount, "queries while the commits take five round trips")

	p.latency, p.state = time.Millisecond, wire.TxnState_ABORTED
	p.runLine("sleep ms=1000")
	require.Zero(t, p.leader.Report().LockCount)
}
